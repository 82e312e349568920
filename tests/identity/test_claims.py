"""The verdicts of `judge_claim`."""

import pytest

from expunge.identity.claims import Claim, Incarnation, Location, Verdict, judge_claim


def create_claim(number, members, generation=1, other_nodes="", token="", cluster_id="primary"):
    return Claim(cluster_id, Incarnation(number, token), Location(tuple(members), generation, tuple(other_nodes)))


CASES = {
    "new cluster": (create_claim(0, "abc"), None, Verdict.UNCLAIMED),
    "restart": (create_claim(1, "abc"), create_claim(1, "abc"), Verdict.CURRENT),
    "copy": (create_claim(1, "abc", cluster_id="test"), create_claim(1, "abc"), Verdict.FOREIGN),
    "raw copy": (create_claim(1, "xyz"), create_claim(1, "abc"), Verdict.ELSEWHERE),
    "raw copy that keeps one of two addresses": (create_claim(1, "ax"), create_claim(1, "ab"), Verdict.ELSEWHERE),
    "raw copy with a later quorum": (create_claim(1, "xyz", 9), create_claim(1, "abc"), Verdict.ELSEWHERE),
    "empty disks": (create_claim(0, "abc"), create_claim(2, "abc", 9), Verdict.BEHIND),
    "empty disks that list the members": (create_claim(0, "abc", 1, "de"), create_claim(1, "cde", 9), Verdict.BEHIND),
    "empty disks at one address": (create_claim(0, "abc", 9), create_claim(1, "cde"), Verdict.ELSEWHERE),
    "snapshot of an earlier quorum": (create_claim(1, "abc", 1, "de"), create_claim(1, "cde", 9), Verdict.CURRENT),
    "snapshot on removed machines": (create_claim(1, "abc"), create_claim(1, "cde", 9), Verdict.ELSEWHERE),
    "snapshot of an earlier incarnation": (create_claim(1, "abc"), create_claim(2, "abc"), Verdict.BEHIND),
    "quorum changed during an outage": (create_claim(1, "cde", 9), create_claim(1, "abc"), Verdict.CURRENT),
    "rolled-back storage": (create_claim(2, "xyz"), create_claim(1, "abc"), Verdict.CURRENT),
    "replaced": (create_claim(1, "abc", 9), create_claim(2, "cde"), Verdict.REPLACED),
    "replaced on its own other nodes": (create_claim(1, "abc", 1, "def"), create_claim(2, "def"), Verdict.REPLACED),
    "lost race": (create_claim(2, "abc", token="0"), create_claim(2, "xyz", token="1"), Verdict.REPLACED),
}


@pytest.mark.parametrize(("local", "stored", "expected_verdict"), CASES.values(), ids=CASES)
def test_verdict(local, stored, expected_verdict):
    assert judge_claim(local, stored) is expected_verdict
