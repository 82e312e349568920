"""A7: two waves empty the vote only if a shard retrains more slowly than the limit, and `status` then warns."""

import pytest

from expunge.control.status.summary import create_status
from tests.support.control import TICK_SECONDS, ControlDriver


@pytest.mark.parametrize(("training_seconds", "is_too_slow"), [(14, False), (18, True)])
def test_status_warns_if_repeated_waves_can_empty_the_vote(training_seconds, is_too_slow):
    driver = ControlDriver(trainer_count=8, training_seconds=training_seconds, deadline_seconds=40)
    voter_counts = []
    for tick in range(round(200 / TICK_SECONDS)):
        if tick % round(7 / TICK_SECONDS) == 0:
            driver.erase(*range(8), *range(8), *range(8))
        jobs = [
            attempt.job
            for shard in driver.machine.shards
            if (attempt := shard.attempt)
            and (attempt.job.kind == "rewrite" or driver.now >= attempt.start_time + training_seconds)
        ]
        driver.run_iteration(*map(driver.create_result, jobs))
        driver.advance_time(TICK_SECONDS)
        voter_counts.append(driver.machine.versions.voter_count)
    warnings = create_status(driver.machine, "node-0", 0).warnings
    assert (min(voter_counts) == 0) == is_too_slow
    assert any("empty the vote" in warning for warning in warnings) == is_too_slow
