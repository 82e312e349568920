"""When a restore replaces members of the quorum, and with which nodes."""

from unittest.mock import AsyncMock

import pytest

from expunge.cluster.backup import member_replacement
from expunge.config import ClusterConfig, NodeConfig, Quorum, QuorumChange
from expunge.control.quorum.start_rule import LogPosition, MemberState
from expunge.errors import InvalidInputError
from expunge.storage.quorum_view import ExchangeQuorum, SupervisorReport

NODES = {name: NodeConfig(name, f"127.0.0.{index + 1}") for index, name in enumerate("abcdef")}


def select_nodes(names):
    return tuple(map(NODES.get, names))


@pytest.fixture
def replace_members(monkeypatch):
    async def run_replacement(quorum, listed_names, running_names, etcd_term=0, accepts_loss=True, **settings):
        """Return the generation and the members that the running nodes have afterwards."""
        records = dict.fromkeys(select_nodes(running_names), quorum)

        async def call_nodes(pool, nodes, service, request):
            nodes = records.keys() & set(nodes)
            if not isinstance(request, ExchangeQuorum):
                return {node: MemberState(node.name, LogPosition(etcd_term), False) for node in nodes}
            records.update({node: max(records[node], request.quorum, key=Quorum.get_rank) for node in nodes})
            return {node: SupervisorReport(node.name, records[node]) for node in nodes}

        monkeypatch.setattr(member_replacement, "call_available_nodes", call_nodes)
        cluster = ClusterConfig(nodes=select_nodes(listed_names), metadata="etcd", **settings)
        result = await member_replacement.replace_lost_members(None, cluster, quorum, accepts_loss, AsyncMock())
        assert set(records.values()) == {result}
        return result.generation, "".join(node.name for node in result.list_nodes())

    return run_replacement


@pytest.mark.parametrize(
    ("listed_names", "running_names", "options", "expected"),
    [
        ("cde", "cde", {}, (5, "cde")),
        ("def", "def", {}, (5, "def")),
        ("bcd", "bcd", {"accepts_loss": False}, (5, "bcd")),
        ("cde", "cde", {"etcd_endpoints": ("http://127.0.0.1:1",)}, (5, "cde")),
        ("bcd", "bcd", {"etcd_endpoints": ("http://127.0.0.1:1",)}, (4, "abc")),
        ("bcd", "bcd", {"etcd_term": 2}, (4, "abc")),
        ("cde", "abcde", {}, (4, "abc")),
        ("abcde", "cde", {}, (4, "abc")),
    ],
)
async def test_only_lost_members_that_prevent_a_start_are_replaced(
    replace_members, listed_names, running_names, options, expected
):
    assert await replace_members(Quorum(4, select_nodes("abc")), listed_names, running_names, **options) == expected


async def test_addition_of_a_lost_node_is_reverted(replace_members):
    quorum = Quorum(2, select_nodes("abc"), QuorumChange("add", NODES["d"]))
    assert await replace_members(quorum, "abc", "abc") == (3, "abc")


@pytest.mark.parametrize(
    ("listed_names", "running_names", "accepts_loss", "message"),
    [
        ("cde", "cde", False, "--allow-lost-ledger"),
        ("cde", "cd", True, r"on \['e'\]"),
        ("cd", "cd", True, "at least 3"),
    ],
)
async def test_replacement_is_refused(replace_members, listed_names, running_names, accepts_loss, message):
    with pytest.raises(InvalidInputError, match=message):
        await replace_members(Quorum(4, select_nodes("abc")), listed_names, running_names, 0, accepts_loss)
