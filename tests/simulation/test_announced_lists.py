"""The promises hold if every submission is announced, and waits for the announcements of others, some of them lost."""

from collections import Counter

from msgspec.structs import replace

from expunge import protocol
from expunge.control.leader import admission
from tests.simulation.gateway import Gateway
from tests.simulation.scenario import run_seed

SEED_COUNT = 30
call_leader_directly = Gateway.call_leader


async def call_leader_with_announcement(self, request, max_attempt_count=1000):
    if isinstance(request, protocol.SubmitErasures):
        announcement_ids = [self.random.getrandbits(63) for _ in range(self.random.choice([1, 1, 2]))]
        for announcement_id in announcement_ids:
            await call_leader_directly(self, protocol.AnnounceErasure(announcement_id), 1)
        request = replace(request, announcement_ids=tuple(announcement_ids[:1]))
    return await call_leader_directly(self, request, max_attempt_count)


def test_promises_hold_under_faults_with_announced_lists(monkeypatch):
    awaits_lists, results = admission.ErasureAdmission._awaits_lists, Counter()

    def count_result(*arguments):
        results[result := awaits_lists(*arguments)] += 1
        return result

    monkeypatch.setattr(Gateway, "call_leader", call_leader_with_announcement)
    monkeypatch.setattr(admission, "MAX_INDIVIDUAL_ID_COUNT", 0)
    monkeypatch.setattr(admission.ErasureAdmission, "_awaits_lists", count_result)
    counters = sum((run_seed(seed).checker.counters for seed in range(SEED_COUNT)), Counter())
    assert {"takeover", "purged"} <= counters.keys()
    assert min(results[True], results[False]) > SEED_COUNT
