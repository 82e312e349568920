"""After any history, each ensemble equals a new one that was given only the remaining records.

Set EXPUNGE_HISTORY_SEEDS, such as to "1,2,3", to run other histories.
"""

import os
import re
import shutil
import signal
import time
from datetime import UTC, datetime, timedelta

import msgspec
import pyarrow.parquet as pq
import pytest

from expunge.cluster.archive_location import TEMPORARY_ARCHIVE_NAME
from expunge.errors import ConflictError, InvalidInputError
from tests.support.commands import get_json_output
from tests.support.disks import read_files, replace_directory
from tests.support.ensembles import TEXTS, check_ensembles
from tests.support.record_history import EPOCH, RecordHistory, get_token
from tests.support.restores import run_backup, run_restore
from tests.support.system import create_config, send_request
from tests.support.waiting import WAIT_SECONDS, wait_until
from tests.support.workers import run_worker

SEEDS = [int(seed) for seed in os.environ.get("EXPUNGE_HISTORY_SEEDS", "0").split(",")]
INITIAL_MAX_AGE_DAYS = 400
INITIAL_SLICE_DAYS = 30


def create_retention_config(max_age_days):
    return create_config(extra=f"[retention]\nmax_age_days = {max_age_days}\n")


def get_current_day():
    return int(time.time() // 86_400)


def get_digests(client, name):
    client.wait_until_built(name, 5 * WAIT_SECONDS)
    return [shard.model_digest for shard in client.wait_until_settled(WAIT_SECONDS, ensemble=name).shards]


class HistoryDriver:
    """Applies each operation to the cluster and to `history`. No operation waits for the training that it causes."""

    def __init__(self, cluster, seed, directory):
        self.cluster, self.directory = cluster, directory
        days = range(get_current_day() - 480, get_current_day())
        self.history = RecordHistory(seed, days, user_count=60, has_undated_corrections=False)
        self.generator = self.history.generator
        self.max_age_days = INITIAL_MAX_AGE_DAYS
        self.ensemble_configs = {}
        self.step_days = self.promoted_slice_days = INITIAL_SLICE_DAYS
        self.backup_directory = None

    def run_command(self, *arguments):
        return get_json_output(*arguments, "--data-directory", self.cluster.data_directory)

    def update_cutoff(self, client):
        def has_expected_cutoff():
            day = (get_current_day() - self.max_age_days) // self.step_days * self.step_days
            self.history.cutoff_day = max(self.history.cutoff_day, day)
            return client.get_status().retention.cutoff == (EPOCH + timedelta(self.history.cutoff_day)).date()

        wait_until(has_expected_cutoff)

    def change_records(self, client):
        history = self.history
        records = history.create_records(30) + history.create_corrections(40)
        records += self.generator.sample(history.sent_records, 60)
        self.generator.shuffle(records)
        for part in (records[:50], records[50:]):
            result = client.ingest(part)
            assert result.accepted + result.suppressed + result.expired == len(part)
        assert client.ingest(history.create_corrections_of_remaining_records(10)).undated == 0
        known_targets = set(history.erased_targets)
        while (target := history.create_erasure()) in known_targets:
            pass
        # The erasure's entry also makes a cutoff that is due durable.
        if isinstance(target, str):
            client.erase([target])
        else:
            client.erase(records=[{"user_id": target[0], "record_id": target[1]}])

    def create_ensemble(self, client):
        name, generator = f"ensemble-{len(self.ensemble_configs)}", self.generator
        layout = {"shard_count": generator.randint(2, 5), "seed": generator.randrange(99)}
        layout["slice_days"] = generator.choice([20, 45])
        self.ensemble_configs[name] = {"ensemble": layout, "model": {"name": "logistic"}}
        client.create_ensemble(name, self.ensemble_configs[name])

    def promote_ensemble(self, client):
        if not self.ensemble_configs:
            self.create_ensemble(client)
        name = self.generator.choice(list(self.ensemble_configs))
        client.wait_until_built(name, 5 * WAIT_SECONDS)
        client.promote_ensemble(name)
        self.promoted_slice_days = self.ensemble_configs[name]["ensemble"]["slice_days"]

    def take_backup(self, client):
        self.backup_directory = self.directory / f"backup-{len(self.history.sent_records)}"
        run_backup(self.cluster, self.backup_directory)

    def restore_backup(self, client):
        self.cluster.stop()
        run_restore(self.cluster, self.backup_directory)
        self.restart_with_shorter_retention()

    def restore_from_disks(self, client):
        self.cluster.stop()
        shutil.rmtree(self.cluster.data_directory / "metadata")
        self.run_command("restore", "--from-disks")
        self.cluster.start()

    def roll_back_expiry(self, client):
        """Every disk and the configuration return to before an expiry, which only the ledger archive then has."""
        cluster, snapshot_directory = self.cluster, self.directory / "snapshot"
        cluster.stop()
        max_age_days, ignore = self.max_age_days, shutil.ignore_patterns(TEMPORARY_ARCHIVE_NAME)
        shutil.copytree(cluster.data_directory, snapshot_directory, ignore=ignore)
        self.restart_with_shorter_retention()
        with cluster.create_client() as new_client:
            new_client.erase(["absent"], wait="purged")  # A purge waits for the archive.
        cluster.stop()
        for directory in filter(lambda path: path.is_dir(), snapshot_directory.iterdir()):
            replace_directory(cluster.data_directory / directory.name, directory)
        self.max_age_days, cluster.config_text = max_age_days, create_retention_config(max_age_days)
        cluster.start()
        self.run_command("accept-recovery")  # Until then, a backup fails.

    def restart_with_shorter_retention(self):
        self.max_age_days = get_current_day() - self.history.cutoff_day - self.generator.randint(70, 100)
        self.step_days = min(INITIAL_SLICE_DAYS, self.promoted_slice_days)
        self.cluster.config_text = create_retention_config(self.max_age_days)
        self.cluster.start()
        with self.cluster.create_client() as client:
            status = client.get_status()
            assert status.retention.cutoff == (EPOCH + timedelta(self.history.cutoff_day)).date()
            assert "retention_unconfirmed" in [problem.code for problem in status.problems]
            with pytest.raises(ConflictError):
                client.confirm_retention(self.max_age_days + 1)
            self.run_command("confirm-retention", self.max_age_days)
            self.update_cutoff(client)

    def find_removed_tokens(self):
        data = b"".join(read_files(self.cluster.data_directory).values())
        return self.history.list_removed_tokens().intersection(re.findall(rb"token-\d+-end", data))


@pytest.mark.parametrize("seed", SEEDS)
def test_any_history_equals_a_new_cluster(seed, start_cluster, tmp_path):
    cluster = start_cluster(create_retention_config(INITIAL_MAX_AGE_DAYS), node_count=1 + 2 * (seed % 2))
    driver = HistoryDriver(cluster, seed, tmp_path)
    history, source_path = driver.history, tmp_path / "records.jsonl"
    records = history.create_records(200) + history.create_corrections(60)
    source_path.write_bytes(msgspec.json.Encoder().encode_lines(records))
    assert driver.run_command("import", source_path)["expired"] > 0
    operations = [driver.create_ensemble, driver.promote_ensemble, driver.take_backup]
    operations += [driver.restore_backup, driver.restore_from_disks, driver.roll_back_expiry]
    driver.generator.shuffle(operations)
    for operation in [driver.take_backup, *operations]:
        print(f"{seed=}: {operation.__name__}")
        with cluster.create_client() as client:
            operation(client)
        with cluster.create_client() as client:
            driver.update_cutoff(client)
            driver.change_records(client)

    names = ["default", *driver.ensemble_configs]
    remaining_records, removed_tokens = history.list_remaining_records(), history.list_removed_tokens()
    with cluster.create_client() as client:
        # Without the corrections, only the markers can stop the superseded records.
        client.ingest(
            record for record in history.sent_records if record["revision"] == 0 and get_token(record) in removed_tokens
        )
        check_ensembles(client, remaining_records, names)
        digests = {name: get_digests(client, name) for name in names}
        assert client.get_status().undated_count == sum(record["created_at"] is None for record in remaining_records)
    wait_until(lambda: not driver.find_removed_tokens())
    driver.run_command("export", "--output", tmp_path / "export.parquet")
    exported_records = pq.read_table(tmp_path / "export.parquet").to_pylist()
    assert sorted(exported_records, key=get_token) == sorted(remaining_records, key=get_token)
    assert driver.run_command("audit")["is_match"]
    assert driver.run_command("audit", "--records", tmp_path / "export.parquet")["is_match"]
    cluster.stop()

    with start_cluster(create_config(), node_count=1).create_client() as client:
        for name, config in driver.ensemble_configs.items():
            client.create_ensemble(name, config)
        client.ingest(remaining_records)
        assert {name: get_digests(client, name) for name in names} == digests


def test_worker_alone_applies_a_history_to_several_ensembles(start_cluster, tmp_path):
    cluster = start_cluster(create_retention_config(INITIAL_MAX_AGE_DAYS), node_count=2)
    driver, description = HistoryDriver(cluster, 0, tmp_path), cluster.read_description()
    variables = {"EXPUNGE_GATEWAY_URLS": ",".join(description.gateway_urls), "EXPUNGE_TOKEN": description.worker_token}
    with (
        run_worker(tmp_path / "worker", variables, "--slots=2", "--predictors=1") as worker,
        cluster.create_client() as client,
    ):
        worker_url = worker.read_announcement()["predictor_url"]
        client.ingest(driver.history.create_records(200) + driver.history.create_corrections(60))
        driver.update_cutoff(client)
        driver.create_ensemble(client)
        driver.change_records(client)
        driver.promote_ensemble(client)
        # From here on the worker runs every job. The build's copy jobs needed a node.
        cluster.signal_processes(signal.SIGSTOP, role="trainer")
        try:
            driver.update_cutoff(client)
            driver.change_records(client)
            cluster.signal_processes(signal.SIGKILL, client.get_status().leader_node, "controller")
            check_ensembles(client, driver.history.list_remaining_records(), ["default", "ensemble-0"])
            client.delete_ensemble("default")
            driver.change_records(client)
            check_ensembles(client, driver.history.list_remaining_records(), ["ensemble-0"])
            wait_until(lambda: not client.get_status().unpurged_erasures and not driver.find_removed_tokens())
        finally:
            cluster.signal_processes(signal.SIGCONT, role="trainer")
        reply = send_request(worker_url, "POST", "/v1/predict", description.predict_token, {"texts": TEXTS})
        assert reply.body["scores"] == client.predict(TEXTS).scores
    assert driver.run_command("audit")["is_match"]


def create_correction(record_id, revision=1, **fields):
    return {
        "user_id": "u1",
        "record_id": record_id,
        "text": "hello",
        "label": revision % 2,
        "revision": revision,
    } | fields


def test_correction_states_the_date_of_its_record_under_retention(start_cluster, tmp_path):
    cluster, path = start_cluster(create_retention_config(100), node_count=1), tmp_path / "records.csv"
    connection, now = ("--data-directory", cluster.data_directory), datetime.now(UTC)
    dates = {"dated": now - timedelta(50), "undated": None, "expired": now - timedelta(200), "erased": now}

    def list_stored_records():
        get_json_output("export", "--output", tmp_path / "export.parquet", *connection)
        rows = pq.read_table(tmp_path / "export.parquet").to_pylist()
        return {(row["record_id"], row["revision"], row["created_at"]) for row in rows}

    with cluster.create_client() as client:
        client.ingest(create_correction(record_id, 0, created_at=date) for record_id, date in dates.items())
        client.erase(records=[{"user_id": "u1", "record_id": "erased"}], wait="retrained")
        result = client.ingest(
            create_correction(name, created_at=dates[name] or "undated") for name in ("undated", "erased", "dated")
        )
        assert (result.accepted, result.suppressed, result.undated) == (2, 1, 1)
        assert list_stored_records() == {("dated", 1, dates["dated"]), ("undated", 1, None)}
        for unset_date in ("0001-01-01T00:00:00Z", "1753-01-01", "1970-01-01T00:00:00-08:00"):
            with pytest.raises(InvalidInputError, match="record 1, field created_at: is before 1970-01-02"):
                client.ingest(
                    [
                        create_correction("undated", 2, created_at="undated"),
                        create_correction("new", 0, created_at=unset_date),
                    ]
                )
    path.write_text(
        f"user_id,record_id,revision,text,label,created_at\nu1,dated,2,a,0,{dates['dated']}\n"
        f"u1,new,3,a,0,{now}\nu1,new,0,b,0,{now}"
    )
    get_json_output("import", path, *connection)
    # The cutoff outlives the setting.
    for config_text in (None, create_config()):
        if config_text:
            cluster.stop()
            cluster.config_text = config_text
            cluster.start()
        with cluster.create_client() as client:
            with pytest.raises(InvalidInputError, match="would otherwise never expire"):
                client.ingest([create_correction("expired")])
            with pytest.raises(InvalidInputError, match="is before 1970-01-02"):
                client.ingest([create_correction("new", 0, created_at="0001-01-01T00:00:00Z")])
    expected_records = {("dated", 2, dates["dated"]), ("undated", 1, None), ("new", 3, now)}
    assert list_stored_records() == expected_records

    # An export says that its undated correction has no date.
    get_json_output("export", "--user-id", "u1", "--output", path, *connection)
    cluster.stop()
    connection = "--data-directory", start_cluster(create_retention_config(100), node_count=1).data_directory
    (tmp_path / "other.csv").write_text("user_id,record_id,text,label\nu2,plain,hello,0\n")
    get_json_output("import", tmp_path / "export.parquet", tmp_path / "other.csv", *connection)
    expected_records.add(("plain", 0, None))
    assert list_stored_records() == expected_records
    content = path.read_text().replace('"undated"', '"other"', 1)
    path.write_text(content.replace('"undated"', '""'))
    assert "the word undated" in get_json_output("import", path, *connection, expected_status=1)["error"]
    path.write_text(content)
    get_json_output("import", path, *connection)
    assert list_stored_records() == expected_records | {("other", 1, None)}


def test_import_finds_the_rows_that_retention_refuses_before_it_sends_any(start_cluster, tmp_path):
    cluster, now = start_cluster(create_retention_config(100), node_count=1), datetime.now(UTC)
    connection, path = ("--data-directory", cluster.data_directory), tmp_path / "records.csv"
    with cluster.create_client() as client:
        client.ingest([create_correction("stored", 0, created_at=now)])
        client.erase(records=[{"user_id": "u1", "record_id": "erased"}])

    def write_rows(rows):
        path.write_text(
            "user_id,text,label,record_id,revision,created_at\n" + "".join(f"u1,a,0,{row}\n" for row in rows)
        )

    def list_stored_records():
        get_json_output("export", "--output", tmp_path / "export.parquet", *connection)
        rows = pq.read_table(tmp_path / "export.parquet").to_pylist()
        return {(row["record_id"], row["revision"], row["created_at"]) for row in rows}

    valid_rows = [f"{record_id},1,{now}" for record_id in ("stored", "erased", "dated")]
    valid_rows += ["undated,1,undated", f"expired,1,{now - timedelta(200)}"]
    valid_rows += [f"dated,0,{now}", "undated,0,", f"expired,0,{now - timedelta(200)}"]
    refusals = {"early,0,1970-01-01 00:00:00": "is before 1970-01-02", "early,1,": "must be a date"}
    for row, reason in refusals.items():
        write_rows([*valid_rows, row])
        for flags in (["--dry-run"], []):
            error = get_json_output("import", path, *flags, *connection, expected_status=1)["error"]
            assert f"records.csv: row at line 10, field created_at: {reason}" in error
    assert list_stored_records() == {("stored", 0, now)}

    write_rows([*refusals, *valid_rows])
    result = get_json_output("import", path, "--rejects-file", tmp_path / "rejects.csv", *connection)
    assert [result[key] for key in ("record_count", "accepted", "suppressed", "expired", "rejected")] == [8, 5, 1, 2, 2]
    assert [line.split(",")[1].strip('"') for line in (tmp_path / "rejects.csv").read_text().splitlines()[1:]] == [
        "2",
        "3",
    ]
    assert list_stored_records() == {("stored", 1, now), ("dated", 1, now), ("undated", 1, None)}
