from expunge.api import ClusterStatus, NodeStatus, ShardStatus
from expunge.cli.commands.status import format_status
from expunge.control.status.health import add_verdict
from tests.support.commands import run_expunge


def create_shard_status(index: int) -> ShardStatus:
    return ShardStatus(
        index=index,
        state="dropped" if 100 <= index < 120 else "voting",
        model_digest="ab" * 32,
        record_count=10,
        erasure_sequence=1,
        job=None,
        queued_erasures=0,
        slice_count=36,
        training_count=1,
        last_trained_slice_count=36,
        has_failed_audit=index in (3, 4, 5, 900),
        error=None,
    )


def test_1024_shards_fit_on_one_screen() -> None:
    status = ClusterStatus(
        version=9,
        is_settled=False,
        leader_node="node-1",
        voting_shards=1004,
        total_shards=1024,
        record_count=10_240,
        queued_erasures=1,
        unpurged_erasures=2,
        erasure_sequence=2,
        trained_batch_number=1,
        unfolded_batches=0,
        deadline_seconds=900,
        min_voting_share=0.75,
        oldest_queued_seconds=12,
        oldest_unpurged_seconds=40,
        purge_blocking_nodes=["node-2"],
        median_commit_seconds=0.003,
        warnings=[],
        nodes=[NodeStatus(f"node-{index}", index < 2, 2, 1, 0, 2**30) for index in range(3)],
        shards=[create_shard_status(index) for index in range(1024)],
    )
    status = add_verdict(status)
    text = format_status(status, lists_all_shards=False)
    assert len(text.splitlines()) < 40
    for expected in (
        "x dropped (20)",
        "degraded",
        "audit failed for shard(s) 3-5, 900",
        "purging waits for node-2",
        "DOWN",
    ):
        assert expected in text
    assert len(format_status(status, lists_all_shards=True).splitlines()) > 1024


def test_ignore_refuses_an_unknown_problem_code() -> None:
    result = run_expunge("status", "--wait-healthy", "--ignore", "disk_ful")
    assert result.returncode == 1
    assert "--ignore got ['disk_ful']" in result.stderr
