"""The steps of the demo. Each one acts on a real cluster and checks the result."""

import signal
import time
from collections.abc import Sequence
from contextlib import ExitStack

import pyarrow as pa
import pyarrow.compute as pc

from expunge.cli.auditing import audit_in_cluster, compare_shard, train_locally
from expunge.cli.bulk_ingest import send_tables
from expunge.cli.demo.report import Report
from expunge.cli.demo.traffic import PredictionTraffic
from expunge.cli.scoring import score_records
from expunge.client.sync_client import Client, Erasure
from expunge.cluster.temporary import TemporaryCluster
from expunge.config import ErasureConfig
from expunge.data.records.schema import validate_records
from expunge.files.synthetic import SyntheticData
from expunge.models.metrics import compute_metrics

SMALL_PROFILE_SCALE = 0.001
WAVE_ACCOUNT_COUNT = 5000
HELD_OUT_COUNT = 20_000
MIN_AUC = 0.75
STEP_TIMEOUT_SECONDS = 180
CANARY_USER_ID = "mallory"
CANARY_TEXT = "zorblat quixotry vexillum"
CANARY_RECORDS = [
    {
        "user_id": CANARY_USER_ID,
        "record_id": index,
        "text": CANARY_TEXT,
        "label": 1,
        "created_at": "2024-06-01T00:00:00Z",
    }
    for index in range(50)
]


class Scenario:
    def __init__(self, cluster: TemporaryCluster, report: Report, resources: ExitStack, seed: int) -> None:
        self._cluster = cluster
        self._report = report
        self._resources = resources
        self._client = resources.enter_context(cluster.create_client())
        self._data = SyntheticData(SMALL_PROFILE_SCALE, seed)
        self._erased_user_ids: list[str] = []
        self._acknowledgment_times: dict[Erasure, float] = {}

    def run(self) -> None:
        records = self._load_records()
        held_out = self._data.generate_held_out(HELD_OUT_COUNT)
        self._evaluate_ensemble(held_out)
        description = self._cluster.read_description()
        traffic_client = self._resources.enter_context(Client(description.gateway_urls, description.predict_token))
        traffic = PredictionTraffic(traffic_client, held_out["text"].to_pylist())
        self._resources.callback(traffic.stop)
        self._report.print_note("predictions now run in the background until the end")
        self._erase_one_user()
        self._erase_wave(records, traffic)
        self._kill_leader_node()
        self._audit_shards(records)
        self._wait_for_purge()
        traffic.stop()
        self._check_traffic(traffic)

    def _load_records(self) -> pa.Table:
        data = self._data
        self._report.start_step(f"Load {data.record_count:,} messages of {data.user_count:,} users, and train")
        tables = list(data.iterate_chunks())
        accepted_count = sum(result.accepted for result in send_tables(self._client, tables))
        status = self._client.wait_until_settled(STEP_TIMEOUT_SECONDS)
        self._report.record_check(
            accepted_count == status.record_count == data.record_count, f"{status.record_count:,} records are stored"
        )
        self._report.record_check(status.voting_shards == status.total_shards, f"{status.voting_shards} shards vote")
        return pa.concat_tables(tables)

    def _evaluate_ensemble(self, held_out: pa.Table) -> None:
        self._report.start_step(f"Predict {len(held_out):,} new messages")
        scored = score_records(self._client, [held_out])
        metrics = compute_metrics(scored.labels, scored.scores)
        recall = f"recall at 1% false positives is {metrics.recall_at_1_percent_fpr:.3f}"
        self._report.record_check(metrics.auc >= MIN_AUC, f"AUC is {metrics.auc:.3f}; {recall}")

    def _erase_users(self, user_ids: Sequence[str]) -> Erasure:
        start_time = time.monotonic()
        erasure = self._client.erase(user_ids, wait="queued").wait_until("acknowledged", STEP_TIMEOUT_SECONDS)
        acknowledged_time = time.monotonic()
        self._acknowledgment_times[erasure] = acknowledged_time
        self._erased_user_ids += user_ids
        erasure.wait_until("retrained", STEP_TIMEOUT_SECONDS)
        self._report.print_note(
            f"acknowledged after {acknowledged_time - start_time:.3f} s, "
            f"retrained after {time.monotonic() - start_time:.3f} s"
        )
        return erasure

    def _get_canary_score(self) -> float:
        self._client.wait_until_settled(STEP_TIMEOUT_SECONDS)
        return self._client.predict([CANARY_TEXT]).scores[0]

    def _erase_one_user(self) -> None:
        client, record_check = self._client, self._report.record_check
        self._report.start_step(f"Learn from one user, {CANARY_USER_ID}, then erase that user")
        original_score = self._get_canary_score()
        client.ingest(CANARY_RECORDS)
        learned_score = self._get_canary_score()
        change = f"from {original_score:.6f} to {learned_score:.6f}"
        record_check(
            learned_score > original_score,
            f"{len(CANARY_RECORDS)} messages raise the score of {CANARY_TEXT!r} {change}",
        )
        shards_before = client.get_status().shards
        erasure = self._erase_users([CANARY_USER_ID])
        record_check(erasure.matched_records == len(CANARY_RECORDS), f"{erasure.matched_records} records are removed")
        final_score = self._get_canary_score()
        record_check(final_score == original_score, f"the score is {final_score:.6f} again, bit for bit")
        shard_pairs = zip(shards_before, client.get_status().shards, strict=True)
        retrained = [after for before, after in shard_pairs if after.training_count != before.training_count]
        work = "; ".join(
            f"shard {shard.index}, the last {shard.last_trained_slice_count} of {shard.slice_count} slices"
            for shard in retrained
        )
        record_check(
            len(retrained) == 1 and retrained[0].last_trained_slice_count < retrained[0].slice_count,
            f"only part of one shard is retrained: {work}",
        )
        suppressed_count = client.ingest(CANARY_RECORDS).suppressed
        record_check(suppressed_count == len(CANARY_RECORDS), f"{suppressed_count} replayed records are suppressed")

    def _erase_wave(self, records: pa.Table, traffic: PredictionTraffic) -> None:
        self._report.start_step(f"Erase a wave of {WAVE_ACCOUNT_COUNT:,} accounts, which hits every shard")
        user_ids = self._data.select_wave("uniform", WAVE_ACCOUNT_COUNT)
        expected_count = pc.sum(pc.is_in(records["user_id"], pa.array(user_ids, pa.large_string()))).as_py()
        start_time = time.monotonic()
        erasure = self._erase_users(user_ids)
        self._report.record_check(
            erasure.matched_records == expected_count, f"{erasure.matched_records:,} records are removed"
        )
        total_shards = self._client.wait_until_settled(STEP_TIMEOUT_SECONDS).total_shards
        voter_counts = [observation.voting_shards for observation in traffic.list_observations(start_time)]
        min_voter_count = min(voter_counts, default=0)
        self._report.record_check(
            min_voter_count >= ErasureConfig().min_voting_share * total_shards,
            f"at least {min_voter_count} of {total_shards} shards voted in each of {len(voter_counts):,} predictions",
        )

    def _kill_leader_node(self) -> None:
        old_leader = self._client.get_status().leader_node
        self._report.start_step(f"Kill {old_leader}, which has the leader, and erase a user at once")
        process_ids = self._cluster.signal_processes(signal.SIGKILL, node=old_leader)
        self._report.print_note(f"sent SIGKILL to {len(process_ids)} processes, which the supervisor restarts")
        erased_user_ids = set(self._erased_user_ids)
        user_id = next(str(number) for number in range(1, self._data.user_count) if str(number) not in erased_user_ids)
        self._erase_users([user_id])
        status = self._client.wait_until_settled(STEP_TIMEOUT_SECONDS)
        self._report.record_check(
            status.voting_shards == status.total_shards,
            f"{status.leader_node} has the leader, and {status.voting_shards} shards vote",
        )

    def _audit_shards(self, records: pa.Table) -> None:
        self._report.start_step("Audit: train every shard from nothing, and compare with the served weights")
        status = self._client.get_status()
        shard_indexes = range(status.total_shards)
        match_count = sum(result.is_match for result in audit_in_cluster(self._client, shard_indexes))
        self._report.record_check(
            match_count == len(shard_indexes), f"{match_count} shards match in the cluster's own audit"
        )
        is_erased = pc.is_in(records["user_id"], pa.array(self._erased_user_ids, pa.large_string()))
        specification = self._client.get_specification()
        remaining_records = validate_records(records.filter(pc.invert(is_erased)), specification.ensemble)
        match_count = sum(
            compare_shard(trained, status.shards[trained.shard_index]).is_match
            for trained in train_locally([remaining_records], specification, shard_indexes)
        )
        self._report.record_check(
            match_count == len(shard_indexes),
            f"{match_count} shards match a separate run on only the {len(remaining_records):,} remaining records",
        )

    def _wait_for_purge(self) -> None:
        self._report.start_step("Wait until the erased records have left every disk")
        for erasure in self._acknowledgment_times:
            erasure.wait_until("purged", STEP_TIMEOUT_SECONDS)
        self._report.print_note(f"all {len(self._acknowledgment_times)} erasures are purged")

    def _check_traffic(self, traffic: PredictionTraffic) -> None:
        self._report.start_step("Check the background predictions")
        versions = [observation.version for observation in traffic.observations]
        max_latency_seconds = max((observation.latency_seconds for observation in traffic.observations), default=0)
        self._report.print_note(f"{len(versions):,} were answered; the slowest took {max_latency_seconds:.3f} s")
        first_error = f", first with: {traffic.errors[0]}" if traffic.errors else ""
        self._report.record_check(not traffic.errors, f"{len(traffic.errors)} failed{first_error}")
        self._report.record_check(
            versions == sorted(versions), f"{len(set(versions))} versions appeared in ascending order"
        )
        stale_count = sum(
            erasure.first_clean_version is None or observation.version < erasure.first_clean_version
            for erasure, acknowledged_time in self._acknowledgment_times.items()
            for observation in traffic.list_observations(acknowledged_time)
        )
        self._report.record_check(stale_count == 0, f"{stale_count} used erased data after its acknowledgment")
