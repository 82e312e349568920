"""P8: a drain delays the rebuild of an ensemble that blocks a purge, but does not prevent it."""

from msgspec.structs import replace

from expunge.protocol import PollSweep, RemoveNode
from tests.control.scheduling.test_stalled_erasures import UNPROMOTED_INDEX, is_unreadable_shard, run_jobs_beside_stores
from tests.control.scheduling.test_unpromoted_ensembles import create_driver
from tests.control.test_ensembles import erase_user
from tests.support.control import NODES


def test_drain_that_never_ends_delays_a_rebuild_by_five_minutes():
    def run_jobs(seconds):
        lost_keys = (f"shard-{UNPROMOTED_INDEX}/1-segment",)
        run_jobs_beside_stores(driver, seconds, is_unreadable_shard, nodes, may_hold_objects=True, lost_keys=lost_keys)
        assert list(driver.machine.membership.draining_stores) == ["removed"]
        return driver.machine.shards.catalog.get_ensemble("second").id

    driver, nodes = create_driver(), [*NODES, replace(NODES[0], name="removed", base_port=NODES[-1].base_port + 100)]
    driver.run_iteration(PollSweep(nodes[-1], "removed", may_hold_objects=True))
    driver.run_iteration(RemoveNode("removed"))
    erase_user(driver, 5, 2)
    assert run_jobs(280) == 1
    assert run_jobs(140) > 1
