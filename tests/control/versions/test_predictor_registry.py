import random
from collections import Counter

from expunge.control.versions.predictors import PredictorRegistry, holds_version
from tests.support.control import create_version_poll


def test_counts_equal_those_of_a_scan_after_any_sequence_of_events():
    generator, registry, now = random.Random(1), PredictorRegistry(), 0
    for _ in range(3000):
        now += generator.random() * 0.2
        predictors, predictor_id = registry.list_predictors(), str(generator.randrange(8))
        match generator.choice(["poll", "poll", "reply", "reply", "release", "timeout"]):
            case "poll":
                fields = {
                    "number": generator.randrange(3),
                    "has_lease": generator.random() < 0.8,
                    "loaded_versions": tuple(generator.sample(range(3, 6), generator.randrange(2))),
                    "loaded_prefetch_number": generator.randrange(3),
                    "url": f"url-{int(predictor_id) // 2}",
                }
                node_name = "worker:a" if int(predictor_id) < 4 else "node-0"
                registry.record_poll(
                    create_version_poll(generator.randrange(3), predictor_id, node_name, **fields), now
                )
            case "reply" if predictors:
                registry.record_reply(generator.choice(predictors).poll, now)
            case "release":
                registry.release_predictor(predictor_id)
            case "timeout":
                registry.remove_timed_out_predictors(now)
        polls = [predictor.poll for predictor in registry.list_serving()]
        responsive = [predictor.poll for predictor in registry.list_responsive(now) if predictor.is_serving]
        assert registry.serving_count == len(polls)
        assert set(registry.list_applied_versions()) == {poll.applied_version for poll in polls}
        assert set(registry.list_worker_urls()) == {poll.url for poll in polls if poll.node_name == "worker:a"}
        assert registry.count_loaded_prefetch_numbers(now) == Counter(p.loaded_prefetch_number for p in responsive)
        workers = [poll for poll in polls if poll.node_name == "worker:a"]
        assert registry.serving_worker_count == len(workers)
        deciding = [poll for poll in responsive if poll.node_name == "node-0"] or responsive
        loaded_count = sum(poll.loaded_prefetch_number >= 1 for poll in deciding)
        assert registry.is_prefetch_loaded_by_half(1, now) == (2 * loaded_count >= len(deciding))
        for version in range(6):
            assert registry.count_worker_holders(version) == sum(holds_version(poll, version) for poll in workers)
            assert registry.count_holders(version) == sum(holds_version(poll, version) for poll in polls)
