"""A standby that loads a small state leaves the objects of the fork server frozen."""

import gc

from expunge.services.controller.standby import Standby
from expunge.storage.metadata.commit_log import read_position
from tests.storage.metadata.test_commit_log import FaultyStore
from tests.support.fake_serving import SECRETS, create_config


async def test_loading_a_small_state_unfreezes_no_object():
    store = FaultyStore()
    standby = Standby(create_config(), store, bytes.fromhex(SECRETS.tombstone_key), None)
    gc.freeze()
    await (await standby.start_loading(await read_position(store)))
    assert gc.get_freeze_count() > 0
