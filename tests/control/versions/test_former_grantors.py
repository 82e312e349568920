from expunge.config import Quorum, ServingConfig
from expunge.control.state.write_batch import WriteBatch
from expunge.control.versions.acknowledgment import GrantorTracker
from expunge.protocol import GrantorReport, PollGrantor
from tests.support.control import NODES


def test_removed_grantor_that_restarts_with_a_shorter_lease_waits_for_its_longer_grants():
    tracker = GrantorTracker(WriteBatch(), {}, Quorum(1, NODES), ServingConfig(lease_seconds=1))
    old_poll, new_poll = (PollGrantor(NODES[2].name, GrantorReport(), True, seconds, False, 0) for seconds in (30, 1))
    tracker.record_lease_seconds(old_poll)
    tracker.adopt_quorum(Quorum(2, NODES[:2]))
    tracker.record_lease_seconds(new_poll)
    tracker.record_commit(1, 1, [])
    assert tracker.answer_poll(new_poll, 0, False).max_lease_seconds == 30
