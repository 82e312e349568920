import json
from xml.etree import ElementTree

import pyarrow as pa
import pytest

from expunge.cli.main import run_command
from expunge.cli.training_cost import measure_model_bytes
from expunge.config import ModelConfig, TrainingSpecification
from expunge.data.records.schema import validate_records
from expunge.files.synthetic import SyntheticData
from expunge.planning import recommendation
from expunge.planning.workload import Workload
from tests.support.in_memory_shard import ONE_SHARD, InMemoryShard

SMALL_WORKLOAD = "--records 3000000 --users 900000 --wave-size 1000 --erasures-per-day 100 --records-per-second 0.05"


def run_plan(capsys, options, expected_status=0):
    assert run_command(["plan", "--json", *options.split()]) == expected_status
    return json.loads(capsys.readouterr().out)


@pytest.mark.parametrize(
    ("record_count", "training_seconds", "expected"),
    [(300_000_000, 72 * 3600, (1024, 64, "id_block")), (30_000_000, 15, (128, 8, "hash")), (1000, 1, (16, 2, "hash"))],
)
def test_recommended_shards_slots_and_placement(record_count, training_seconds, expected):
    workload = Workload(record_count=record_count, training_seconds=training_seconds)
    shard_count = recommendation.recommend_shard_count(workload)
    slot_count = recommendation.recommend_slot_count(workload, shard_count)
    assert (shard_count, slot_count, recommendation.recommend_placement(workload, slot_count, True)) == expected


def test_recommended_layout_keeps_the_promise_and_its_wave_is_drawn(capsys, tmp_path):
    plan = run_plan(capsys, f"{SMALL_WORKLOAD} --training-hours 4 --chart {tmp_path / 'wave.svg'}")
    assert (plan["layout"]["shard_count"], plan["layout"]["slot_count"], plan["problems"]) == (64, 4, [])
    # Each of 100 erasures replays half of a 64th. A shard has 46,875 records, and may take 420 s.
    assert plan["retraining"]["daily_full_retrains"] == pytest.approx(100 / 64 / 2)
    assert plan["retraining"]["required_records_per_second"] == pytest.approx(46_875 / 420)
    uniform = plan["waves"]["uniform"]
    assert 840 <= uniform["longest_acknowledgment_seconds"] <= 900
    assert uniform["recovery_seconds"] == pytest.approx(4 * 3600 / 4, rel=0.1)
    assert plan["waves"]["new"]["lowest_voting_share"] >= 0.75
    texts = [element.text for element in ElementTree.parse(tmp_path / "wave.svg").iter()]
    assert {"Voting shards", "Queued requests", "Acknowledged", "deadline"} <= set(texts)


def test_id_block_gets_more_shards_because_their_sizes_are_uneven(capsys, tmp_path):
    (path := tmp_path / "expunge.toml").write_text('[model]\nname = "logistic"\n')
    options = "--records 3000000 --users 2000000 --wave-size 1000 --training-hours 4.5 --shape new --sequential-ids"
    plan = run_plan(capsys, f"{options} --erasures-per-day 0 --records-per-second 0 --config {path}")
    layout = plan["layout"]
    assert layout["placement"] == "id_block"
    assert layout["shard_count"] > 64
    assert 5 * layout["shard_count"] * layout["id_block_size"] <= 2_000_000
    assert plan["longest_retrain_seconds"] <= 450


def test_recovery_of_a_fast_model_agrees_with_the_wide_profile(capsys):
    """See journal/decisions/plan-calibration.md."""
    options = "--shards 1024 --slots 138 --nodes 63 --training-hours 0.015 --wave-seconds 0 --records-per-second 0"
    waves = run_plan(capsys, f"{options} --erasures-per-day 0 --shape uniform")["waves"]
    assert waves["uniform"]["recovery_seconds"] == pytest.approx(5.4, rel=0.25)


def test_too_few_shards_cannot_keep_the_promise(capsys):
    assert run_command(["plan", *f"{SMALL_WORKLOAD} --training-hours 4 --shards 8 --shape uniform".split()]) == 1
    output = capsys.readouterr().out
    assert all(text in output for text in ("over half of the deadline", "empties the vote", "CANNOT keep"))


def test_training_cost_is_measured_and_the_deadline_is_read_from_the_configuration(capsys, tmp_path):
    (tmp_path / "expunge.toml").write_text("[erasure]\ndeadline_seconds = 600\n")
    plan = run_plan(capsys, f"{SMALL_WORKLOAD} --shape new --config {tmp_path / 'expunge.toml'}")
    assert plan["workload"]["deadline_seconds"] == 600
    assert 0 < plan["workload"]["training_seconds"] != Workload().training_seconds


@pytest.mark.parametrize(
    "option", ["--shards 0", "--slots 5000", "--users 0", "--nodes 0", "--slice-days 0", "--wave-seconds nan"]
)
def test_invalid_value_is_refused(capsys, option):
    assert run_plan(capsys, f"--training-hours 1 {option}", expected_status=1)["code"] == "invalid_input"


def test_workers_hold_the_vote_floor_even_if_a_third_is_lost(capsys):
    options = f"{SMALL_WORKLOAD} --shape uniform --training-hours 4.5 --shards 64 --slots 4"
    alone, scaled, damaged = (
        run_plan(capsys, f"{options} {flags}")["waves"]["uniform"]
        for flags in ("", "--worker-slots 64", "--worker-slots 64 --lost-worker-share 0.33")
    )
    assert alone["desired_worker_slots"] == 60
    assert alone["lowest_voting_share"] < 0.75 <= min(scaled["lowest_voting_share"], damaged["lowest_voting_share"])
    assert 60 + 253 < scaled["recovery_seconds"] < 420 < damaged["recovery_seconds"] < 900


@pytest.mark.parametrize(
    ("name", "selected_count", "expected"), [("logistic", 0, (1, 0)), ("network", 0, (32, 64)), ("network", 4, (4, 64))]
)
def test_serving_plan_follows_the_model(capsys, tmp_path, name, selected_count, expected):
    config_path = tmp_path / "expunge.toml"
    config_path.write_text(f'model.name = "{name}"\nensemble.voters_per_prediction = {selected_count}')
    options = f"{SMALL_WORKLOAD} --training-hours 0.1 --shards 32 --shape new --config {config_path}"
    serving = run_plan(capsys, f"{options} --predictions-per-second 1000000")["serving"]
    assert (serving["evaluated_model_count"], serving["shared_bytes_per_machine"] // 2**20) == expected
    assert serving["core_count"] > 1e6 * serving["model_seconds_per_prediction"] > 0


@pytest.mark.parametrize("model_name", ["logistic", "subword"])
def test_disk_estimate_matches_the_checkpoints_and_weights_that_a_job_writes(model_name):
    specification = TrainingSpecification(ONE_SHARD.ensemble, ModelConfig(model_name))
    table = validate_records(pa.concat_tables(SyntheticData(0.0002, 0).iterate_chunks()), ONE_SHARD.ensemble)
    shard = InMemoryShard(specification)
    shard.ingest(table)
    slice_count = shard.train().slice_count
    expected = sum(len(data) for key, data in shard.objects.data.items() if "-checkpoint" in key or "-model" in key)
    model_bytes = measure_model_bytes(specification, table.num_rows, slice_count)
    assert model_bytes.checkpoints + model_bytes.weights == pytest.approx(expected, rel=0.15)


# 16 shards of 10 slices. In all, the segments take 150 MB, the checkpoints 160 MB and the models 16 MB.
# The purge of 333 records writes 7.47 MB, with its page log.
@pytest.mark.parametrize(
    ("training_seconds", "expected_written_bytes", "expected_sent_bytes", "expected_buffer_bytes"),
    [(8, 3 * (7.47e6 + 16e6) + 160e6, 2 * 16e6, 1.5 * 160e6), (3200, 3 * (7.47e6 + 16e6 + 160e6), 2 * 176e6, 0)],
)
def test_fast_checkpoints_need_memory_and_slow_ones_need_bandwidth(
    capsys, training_seconds, expected_written_bytes, expected_sent_bytes, expected_buffer_bytes
):
    options = "--records 1000000 --users 300000 --wave-size 100 --shape new --records-per-second 0 --shards 16"
    options += " --erasures-per-day 0 --slots 2 --slice-days 108 --record-bytes 86 --state-bytes 1000000"
    resources = run_plan(capsys, f"{options} --training-hours {training_seconds / 3600}")["resources"]
    retrain_seconds = training_seconds / 2
    expected = {
        "disk_bytes": expected_written_bytes + 3 * (150e6 - 7.47e6),
        "wave_written_bytes": expected_written_bytes,
        "disk_bytes_per_second": expected_written_bytes / max(900, retrain_seconds),
        "link_bytes_per_second": expected_sent_bytes / retrain_seconds,
        "memory_bytes": expected_buffer_bytes + 3 * 150e6 + 2 * 800 * 2**20,
    }
    assert resources == pytest.approx(expected, rel=0.01)


def test_id_block_is_not_planned_for_a_model_that_refuses_it(capsys, tmp_path):
    (path := tmp_path / "expunge.toml").write_text('[model]\nname = "subword"\n')
    options = f"{SMALL_WORKLOAD} --training-hours 4 --shape new --config {path}"
    plan = run_plan(capsys, f"{options} --sequential-ids")
    assert plan["layout"]["placement"] == "hash"
    assert any('only with model "logistic"' in warning for warning in plan["warnings"])
    assert 'only with model "logistic"' in run_plan(capsys, f"{options} --placement id_block", 1)["error"]
