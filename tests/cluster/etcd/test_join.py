"""When an empty etcd member may start."""

import pytest

from expunge.cluster.etcd.join import select_joining_members
from expunge.errors import UnavailableError
from expunge.storage.metadata.etcd_members import EtcdMemberRecord

PEERS = [EtcdMemberRecord(index, name, is_learner=False, has_started=True) for index, name in enumerate("ab")]
BEFORE_REMOVAL = [*PEERS, EtcdMemberRecord(3, "c", is_learner=False, has_started=True)]
AFTER_ADDITION = [*PEERS, EtcdMemberRecord(4, "c", is_learner=False, has_started=False)]


@pytest.mark.parametrize("outdated_list", [BEFORE_REMOVAL, PEERS])
def test_member_waits_only_for_the_peer_that_etcd_asks(outdated_list):
    with pytest.raises(UnavailableError, match="at a has not yet applied"):
        select_joining_members({"b": AFTER_ADDITION, "a": outdated_list}, "c")
    assert select_joining_members({"b": outdated_list, "a": AFTER_ADDITION}, "c") == AFTER_ADDITION
    assert select_joining_members({"b": AFTER_ADDITION}, "c") == AFTER_ADDITION
    assert select_joining_members({"a": outdated_list, "b": outdated_list}, "c") is None


def test_member_is_not_registered_again_while_no_peer_answers():
    with pytest.raises(UnavailableError, match="no etcd member answers"):
        select_joining_members({}, "c")
