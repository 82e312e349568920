"""A deposed leader can issue the attempt ids of its successor, and then get that successor's batches."""

import pytest

from expunge.errors import AttemptClosedError
from expunge.protocol import OpenIngest
from tests.support.control import ControlDriver


def test_batch_for_a_shard_that_the_catalog_lacks_fails_only_its_request():
    driver = ControlDriver()
    machine = driver.machine
    shard_count, batch_number = len(machine.shards.promoted), machine.header.last_batch_number
    with pytest.raises(AttemptClosedError, match="another catalog"):
        driver.ingest_batch([0, shard_count], driver.run_iteration(OpenIngest())[0])
    assert (machine.header.last_batch_number, machine.ingest.attempts) == (batch_number, {})
    driver.ingest_batch([shard_count - 1])
    assert machine.header.last_batch_number == batch_number + 1
