"""The tracker of received times agrees with a plain list."""

import random

from expunge.control.erasure.ages import AgeTracker


def test_count_and_oldest_age_match_a_list():
    generator, tracker, expected_times = random.Random(0), AgeTracker(), []
    for _ in range(5000):
        if expected_times and generator.random() < 0.5:
            tracker.remove_time(expected_times.pop(generator.randrange(len(expected_times))))
        else:
            expected_times.append(generator.randrange(30))
            tracker.add_time(expected_times[-1])
        assert len(tracker) == len(expected_times)
        assert tracker.get_oldest_seconds(100) == 100 - min(expected_times, default=100)
