"""A cluster keeps its archive and its bucket prefix when its machines or its path change, and a copy gets neither."""

import shutil
import subprocess
import time
from contextlib import ExitStack, closing, suppress

import pytest
from msgspec.structs import replace

from expunge import Client
from expunge.client.async_client import DEFAULT_TIMEOUT_SECONDS
from expunge.cluster.credentials import generate_secrets, write_secrets
from expunge.cluster.deployment import resolve_local_deployment
from expunge.cluster.ports import reserve_ports
from expunge.cluster.temporary import EXPUNGE_COMMAND, TEMPORARY_ARCHIVE_NAME, TemporaryCluster
from expunge.config import S3Config
from expunge.errors import ExpungeError, InvariantError, UnavailableError
from expunge.identity.claims import ALLOWED_UNCHECKED_SECONDS
from expunge.protocol import GetLedgerHead
from expunge.services.leader_client import LeaderClient
from expunge.services.process_group import ProcessGroup
from expunge.storage.objects.restore_files import RESTORE_MARKER_FILE_NAME
from expunge.transport.rpc import RpcPool
from faults.cluster import read_prefix_name
from tests.support.commands import get_json_output, run_expunge
from tests.support.disks import create_canary, replace_directory
from tests.support.system import SHARD_COUNT, create_config, send_request
from tests.support.waiting import WAIT_SECONDS, wait_until
from tests.support.workers import run_worker
from tests.system.test_ledger_archive_checks import purge_user_without_records
from tests.system.test_ledger_archive_recovery import (
    check_erased_users,
    create_archive_config,
    ingest_records,
    list_problem_codes,
    purge_user,
    restore_and_start,
)
from tests.system.test_s3 import find_objects


class NodeSet:
    """Runs `expunge node`, each with its own list of nodes. Only the node `client_name` has every role."""

    def __init__(self, directory, resources):
        self.directory = directory
        self.cluster_keys = 'ledger_archive = "archive"\n'
        self.ensemble_keys = ""
        self.client_name = "c"
        self.ports = {name: reserve_ports(1, resources) for name in "abcdex"}
        self.supervisors = {}
        self._secrets = generate_secrets()
        resources.callback(lambda: [supervisor.wait() for supervisor in self.supervisors.values()])
        self._group = resources.enter_context(ProcessGroup())
        write_secrets(directory / "secrets.json", self._secrets)

    def launch_nodes(self, names, listed_names, *flags):
        nodes = ", ".join(f'{{name = "{name}", base_port = {self.ports[name]}}}' for name in listed_names)
        tables = f'[serving]\nlease_seconds = 1\n[cluster]\nnodes = [{nodes}]\nsecrets_file = "secrets.json"\n'
        for name in names:
            config_path = self.directory / f"{name}.toml"
            config_text = create_config(extra=tables + self.cluster_keys)
            config_path.write_text(config_text.replace("[ensemble]\n", f"[ensemble]\n{self.ensemble_keys}"))
            (self.directory / name / "cluster.json").unlink(missing_ok=True)
            arguments = ["--config", config_path, "--name", name, "--data-directory", self.directory / name, *flags]
            arguments += [] if name == self.client_name else ["--roles", "store", "controller", "etcd"]
            with (self.directory / f"{name}.log").open("wb") as log_file:
                self.supervisors[name] = subprocess.Popen(
                    [*EXPUNGE_COMMAND, "node", *arguments], stderr=log_file, process_group=self._group.id
                )

    def start_nodes(self, names, listed_names, *flags):
        self.launch_nodes(names, listed_names, *flags)
        wait_until(lambda: all(map(self.is_listening, names)), 400)

    def is_listening(self, name):
        assert self.supervisors[name].poll() is None, self.read_log(name)
        return (self.directory / name / "cluster.json").exists()

    def read_log(self, name):
        return (self.directory / f"{name}.log").read_text()

    def stop_nodes(self, names):
        for name in names:
            self.supervisors[name].terminate()
        for name in names:
            self.supervisors[name].wait(WAIT_SECONDS)

    def wipe_nodes(self, names):
        self.stop_nodes(names)
        for name in names:
            shutil.rmtree(self.directory / name)

    def create_client(self, timeout_seconds=WAIT_SECONDS):
        url = f"http://127.0.0.1:{self.ports[self.client_name]}"
        return Client([url], self._secrets.token, timeout_seconds=timeout_seconds)

    def run_command(self, *arguments):
        return get_json_output(*arguments, "--data-directory", self.directory / self.client_name)

    def replace_two_machines(self):
        """Replace a and b by the steps of docs/operating/replace-a-machine.md, which restart no node."""
        for old_name, new_name, listed_names in (("a", "d", "bcd"), ("b", "e", "cde")):
            self.start_nodes(new_name, listed_names)
            with self.create_client() as client:
                wait_until(lambda name=new_name: name in [node.name for node in client.get_status().nodes])
            self.run_command("quorum", "add", new_name)
            self.run_command("quorum", "remove", old_name)
            self.wipe_nodes(old_name)
            self.run_command("remove-node", old_name)


@pytest.fixture
def nodes(tmp_path):
    with ExitStack() as resources:
        yield NodeSet(tmp_path, resources)


def count_suppressed_records(cluster, user_id):
    with cluster.create_client() as client:
        return client.ingest([create_canary(user_id)]).suppressed


def list_client_problems(client):
    try:
        return [problem.code for problem in client.get_status().problems]
    except ExpungeError as error:
        return [error.code]


def list_prefixes(garage, text):
    return {key.partition("/")[0] for key in find_objects(garage, text.encode())}


def test_empty_disks_find_the_archive_after_two_replacements(nodes):
    nodes.start_nodes("abc", "abc")
    nodes.replace_two_machines()
    purge_user_without_records(nodes, "u1")
    nodes.wipe_nodes("cde")
    # One shared address is too little to take the archive, and too much to ignore it.
    nodes.start_nodes("abc", "abc")
    with nodes.create_client(timeout_seconds=2) as client:
        wait_until(lambda: "identity_conflict" in list_client_problems(client))
    nodes.wipe_nodes("abc")
    nodes.start_nodes("cde", "cde")
    assert count_suppressed_records(nodes, "u1") == 1


def test_snapshot_from_before_a_move_to_other_addresses_gets_the_later_erasures(nodes, tmp_path):
    nodes.cluster_keys += 'metadata = "sqlite"\n'
    nodes.start_nodes("c", "c")
    purge_user_without_records(nodes, "u0")
    nodes.stop_nodes("c")
    shutil.copytree(tmp_path / "c", tmp_path / "snapshot")
    old_port, nodes.ports["c"] = nodes.ports["c"], nodes.ports["x"]
    nodes.launch_nodes("c", "c")
    assert nodes.supervisors["c"].wait(WAIT_SECONDS) == 1
    assert "--moved" in nodes.read_log("c")
    nodes.start_nodes("c", "c", "--moved")
    purge_user_without_records(nodes, "u1")
    nodes.stop_nodes("c")
    replace_directory(tmp_path / "c", tmp_path / "snapshot")
    nodes.ports["c"] = old_port
    nodes.start_nodes("c", "c")
    with nodes.create_client(timeout_seconds=2) as client:
        wait_until(lambda: "cluster_replaced" in list_client_problems(client))
    nodes.stop_nodes("c")
    nodes.start_nodes("c", "c", "--restore")
    nodes.run_command("restore", "--config", tmp_path / "c.toml", "--from-disks", "--replace")
    nodes.stop_nodes("c")
    nodes.start_nodes("c", "c")
    assert count_suppressed_records(nodes, "u1") == 1


def test_copy_on_two_replaced_machines_gets_its_own_prefix_and_archive(nodes, garage, tmp_path):
    nodes.cluster_keys += garage.format_config().removeprefix("[cluster]\n")
    record = create_canary("u1") | {"text": "originalrecord"}
    nodes.start_nodes("abc", "abc")
    nodes.replace_two_machines()
    with nodes.create_client() as client:
        client.ingest([record])
        client.wait_until_settled(WAIT_SECONDS)
    nodes.run_command("backup", "--output", tmp_path / "backup")
    (original_prefix,) = list_prefixes(garage, record["text"])
    nodes.stop_nodes("cde")

    nodes.client_name, cluster_keys = "x", nodes.cluster_keys
    nodes.cluster_keys = f'id = "test"\n{cluster_keys}'
    nodes.start_nodes("abx", "abx", "--restore")
    nodes.run_command(
        "restore", "--config", tmp_path / "x.toml", "--backup", tmp_path / "backup", "--allow-lost-ledger", "--copy"
    )
    nodes.stop_nodes("abx")
    nodes.start_nodes("abx", "abx")
    with nodes.create_client() as client:
        client.erase(["u1"])
    wait_until(lambda: list((tmp_path / "archive").glob("*/*/*_entries_*/[!.]*")))
    wait_until(lambda: list_prefixes(garage, record["text"]) <= {original_prefix})
    nodes.stop_nodes("abx")

    nodes.client_name, nodes.cluster_keys = "c", cluster_keys
    nodes.start_nodes("cde", "cde")
    assert list_prefixes(garage, record["text"]) == {original_prefix}
    assert count_suppressed_records(nodes, "u1") == 0


@pytest.mark.parametrize("is_cluster_running", [True, False])
def test_new_node_takes_the_bucket_prefix_of_the_cluster(nodes, garage, is_cluster_running):
    nodes.cluster_keys += garage.format_config().removeprefix("[cluster]\n")
    nodes.client_name = "d"
    nodes.start_nodes("abc", "abc")
    if not is_cluster_running:
        nodes.stop_nodes("abc")
    nodes.launch_nodes("d", "cde")
    if not is_cluster_running:
        wait_until((nodes.directory / "d" / "specification.json").exists)
        nodes.start_nodes("abc", "abc")
    wait_until(lambda: nodes.is_listening("d"), 400)
    with nodes.create_client() as client:
        client.ingest([create_canary("u1") | {"text": "joinedrecord"}])
    assert list_prefixes(garage, "joinedrecord") == {read_prefix_name(nodes.directory / name) for name in "abcd"}


def test_new_node_with_another_archive_or_object_store_is_refused(nodes, garage):
    nodes.start_nodes("abc", "abc")
    cluster_keys, s3_keys = nodes.cluster_keys, garage.format_config().removeprefix("[cluster]\n")
    other_keys = {"ledger_archive": 'ledger_archive = "other-archive"\n', "object_store": cluster_keys + s3_keys}
    for setting, nodes.cluster_keys in other_keys.items():
        nodes.launch_nodes("d", "abcd")
        with nodes.create_client() as client:
            wait_until(lambda: nodes.supervisors["d"].poll() or len(client.get_status().nodes) > 3)
            assert len(client.get_status().nodes) == 3
        assert f"copy [cluster] {setting}" in nodes.read_log("d") and "Traceback" not in nodes.read_log("d")
    nodes.wipe_nodes("d")
    nodes.cluster_keys = cluster_keys
    nodes.start_nodes("d", "abcd")
    with nodes.create_client() as client:
        wait_until(lambda: len(client.get_status().nodes) == 4)


def test_replacement_elsewhere_has_the_archive_and_the_bucket_prefix(nodes, garage, tmp_path):
    nodes.cluster_keys += garage.format_config().removeprefix("[cluster]\n")
    nodes.start_nodes("c", "c")
    purge_user_without_records(nodes, "u1")
    with nodes.create_client() as client:
        client.ingest([create_canary("u2")])
    nodes.wipe_nodes("c")
    # Empty disks must not found a new archive, which a restore would take for the real one.
    (tmp_path / "archive").rename(tmp_path / "unmounted")
    nodes.start_nodes("c", "c")
    wait_until(lambda: "--skip-archive-check" in (tmp_path / "c" / "c" / "logs" / "controller.log").read_text())
    nodes.wipe_nodes("c")
    assert not list((tmp_path / "archive").glob("*"))
    (tmp_path / "unmounted").rename(tmp_path / "archive")
    nodes.client_name = "x"
    nodes.start_nodes("x", "x", "--restore")
    arguments = ["restore", "--config", tmp_path / "x.toml", "--from-disks", "--allow-lost-ledger"]
    refusal = run_expunge(*arguments, "--data-directory", tmp_path / "x")
    (tmp_path / "archive").rename(tmp_path / "unmounted")
    archive_refusal = run_expunge(*arguments, "--replace", "--data-directory", tmp_path / "x")
    assert archive_refusal.returncode == 1 and "--skip-archive-check" in archive_refusal.stderr
    (tmp_path / "unmounted").rename(tmp_path / "archive")
    assert nodes.run_command(*arguments, "--replace")["record_count"] == 1
    nodes.stop_nodes("x")
    nodes.start_nodes("x", "x")
    assert count_suppressed_records(nodes, "u1") == 1
    assert refusal.returncode == 1 and "--replace" in refusal.stderr


def test_archive_without_id_rules_stops_a_cluster_that_has_stored_the_defaults(nodes, tmp_path):
    """Release 0.2.0 archived no id rules. The cluster has `string` ids, and its file omits the key."""
    nodes.ensemble_keys = ensemble_keys = 'user_id_type = "string"\n'
    nodes.start_nodes("c", "c")
    purge_user_without_records(nodes, "Ann@canary.example")
    nodes.wipe_nodes("c")
    (id_rules_path,) = (tmp_path / "archive").glob("*/*/settings/id-rules")
    id_rules_path.unlink()
    nodes.ensemble_keys = ""
    # This start stores the defaults of a new cluster, so the next one finds no empty directory.
    nodes.start_nodes("c", "c", "--restore")
    nodes.stop_nodes("c")
    (tmp_path / "c" / RESTORE_MARKER_FILE_NAME).unlink()  # The operator founds an empty cluster instead of restoring.
    nodes.start_nodes("c", "c")
    log_path = tmp_path / "c" / "c" / "logs" / "controller.log"
    wait_until(lambda: "set [ensemble] user_id_type" in log_path.read_text() or id_rules_path.exists())
    assert not id_rules_path.exists()
    nodes.wipe_nodes("c")
    nodes.ensemble_keys = ensemble_keys
    nodes.start_nodes("c", "c")
    assert count_suppressed_records(nodes, "Ann@canary.example") == 1


def test_copy_on_other_ports_leaves_the_running_original_alone(start_cluster, tmp_path):
    cluster = start_cluster(create_archive_config(tmp_path / "archive"), node_count=1)
    ingest_records(cluster)
    cluster.stop()
    shutil.copytree(cluster.data_directory, tmp_path / "cluster-1")
    cluster.start()
    expected_quorum = (cluster.data_directory / "quorum.json").read_text()
    with ExitStack() as resources:
        arguments = ["--data-directory", tmp_path / "cluster-1", "--base-port", reserve_ports(1, resources)]
        get_json_output("restore", "--from-disks", "--copy", *arguments)
    purge_user_without_records(start_cluster(cluster.config_text, node_count=1), "u1")
    assert (cluster.data_directory / "quorum.json").read_text() == expected_quorum
    purge_user(cluster, "u0")
    check_erased_users(cluster, ["u0"])


def test_rollback_to_before_a_move_of_the_directory_keeps_the_later_erasures(start_cluster, tmp_path):
    cluster = start_cluster(create_archive_config(tmp_path / "archive"), node_count=1)
    ingest_records(cluster)
    purge_user(cluster, "u0")
    cluster.stop()
    shutil.copytree(cluster.data_directory, tmp_path / "snapshot")
    cluster.data_directory.rename(tmp_path / "cluster-1")
    with closing(TemporaryCluster(tmp_path / "cluster-1", cluster.config_text, node_count=1)) as moved_cluster:
        moved_cluster.start("--moved")
        _, version = purge_user(moved_cluster, "u1")
    shutil.rmtree(moved_cluster.data_directory)
    shutil.copytree(tmp_path / "snapshot", cluster.data_directory)
    with pytest.raises(ExpungeError, match="--replace"):
        cluster.start()
    restore_and_start(cluster, "--replace")
    check_erased_users(cluster, ["u0", "u1"], version)


def test_snapshot_at_another_path_waits_for_its_default_archive(start_cluster, tmp_path):
    cluster = start_cluster(create_config(), node_count=1)
    purge_user_without_records(cluster, "u0")
    cluster.stop()
    ignored_names = shutil.ignore_patterns(TEMPORARY_ARCHIVE_NAME)
    shutil.copytree(cluster.data_directory, tmp_path / "cluster-1", ignore=ignored_names)
    cluster.start()
    purge_user_without_records(cluster, "u1")
    cluster.stop()
    cluster.data_directory.rename(tmp_path / "unmounted")
    with closing(TemporaryCluster(tmp_path / "cluster-1", cluster.config_text, node_count=1)) as snapshot:
        snapshot.start("--moved")

        def find_startup_outcome():
            codes = list_problem_codes(snapshot)
            return "refused" if "archive_unreadable" in codes else None if codes else "healthy"

        assert wait_until(find_startup_outcome) == "refused"
        snapshot.stop()
        archive_directory = tmp_path / "unmounted" / TEMPORARY_ARCHIVE_NAME
        replace_directory(snapshot.data_directory / TEMPORARY_ARCHIVE_NAME, archive_directory)
        start_time = time.monotonic()
        snapshot.start("--moved")
        # The client's default timeout, plus the allowance for pauses that a move waits for.
        description, timeout_seconds = snapshot.read_description(), DEFAULT_TIMEOUT_SECONDS + ALLOWED_UNCHECKED_SECONDS
        with Client(description.gateway_urls, description.token, timeout_seconds=timeout_seconds) as client:
            assert client.ingest([create_canary("u1")]).suppressed == 1
        assert time.monotonic() - start_time > ALLOWED_UNCHECKED_SECONDS
        assert "recovery_unaccepted" in list_problem_codes(snapshot)


def test_cluster_with_empty_disks_takes_the_shard_layout_from_the_archive(start_cluster, tmp_path):
    write_secrets(tmp_path / "secrets.json", generate_secrets())
    config_text = create_archive_config(tmp_path / "archive") + f'secrets_file = "{tmp_path / "secrets.json"}"\n'
    cluster = start_cluster(config_text, node_count=1)
    purge_user_without_records(cluster, "u1")
    cluster.stop()
    shutil.rmtree(cluster.data_directory)
    cluster.config_text = config_text.replace(f"shard_count = {SHARD_COUNT}\n", "")
    assert "shard_count" not in cluster.config_text
    cluster.start()
    assert count_suppressed_records(cluster, "u1") == 1
    cluster.stop()
    shutil.rmtree(cluster.data_directory)
    cluster.config_text = config_text.replace(f"shard_count = {SHARD_COUNT}", "shard_count = 7")
    with pytest.raises(ExpungeError, match=f"shard_count = {SHARD_COUNT}"):
        cluster.start()


async def test_process_with_another_specification_model_version_or_key_cannot_call_the_leader(start_cluster):
    settings = resolve_local_deployment(start_cluster(create_config(), node_count=1).data_directory).list_processes()[0]
    config = settings.config
    changed_settings = {
        "specification": replace(settings, config=replace(config, ensemble=replace(config.ensemble, seed=1))),
        "model_version": replace(settings, model_version="other"),
        "key_fingerprint": replace(settings, secrets=replace(settings.secrets, tombstone_key="00" * 32)),
    }
    pool = RpcPool(settings.secrets.internal_token, None)
    try:
        assert (await LeaderClient(pool, settings).call(GetLedgerHead(), WAIT_SECONDS)).sequence == 0
        for field, other_settings in changed_settings.items():
            with pytest.raises(InvariantError, match=field):
                await LeaderClient(pool, other_settings).call(GetLedgerHead(), WAIT_SECONDS)
    finally:
        await pool.close()


async def test_process_with_another_object_store_finds_no_leader(start_cluster):
    settings = resolve_local_deployment(start_cluster(create_config(), node_count=1).data_directory).list_processes()[0]
    s3_cluster = replace(settings.config.cluster, s3=S3Config("http://127.0.0.1:1", "bucket"))
    s3_config, prefix = replace(settings.config, cluster=s3_cluster), "name"
    async with RpcPool(settings.secrets.internal_token, None) as pool:
        await LeaderClient(pool, settings).call(GetLedgerHead(), WAIT_SECONDS)
        with pytest.raises(UnavailableError, match="no leader answered"):
            await LeaderClient(pool, replace(settings, config=s3_config, bucket_prefix=prefix)).call(GetLedgerHead(), 2)


def test_worker_serves_no_model_of_a_cluster_that_was_founded_again(start_cluster, tmp_path):
    write_secrets(tmp_path / "secrets.json", generate_secrets())
    tables = f'[serving]\nlease_seconds = 2\n[cluster]\nsecrets_file = "{tmp_path / "secrets.json"}"\n'
    cluster = start_cluster(create_config(extra=tables), node_count=1)
    description, texts = cluster.read_description(), ["word1 word2"]
    variables = {"EXPUNGE_GATEWAY_URLS": description.gateway_urls[0], "EXPUNGE_TOKEN": description.worker_token}
    with run_worker(tmp_path / "worker", variables, "--slots=0", "--predictors=1") as worker:
        url, predictions = worker.read_announcement()["predictor_url"], []

        def predict_on_worker():
            with suppress(OSError):  # The predictor restarts.
                reply = send_request(url, "POST", "/v1/predict", description.predict_token, {"texts": texts})
                return reply.body if reply.status == 200 else None

        for label in (0, 1):
            if predictions:
                cluster.stop()
                shutil.rmtree(cluster.data_directory)  # With the archive.
                wait_until(lambda: not predict_on_worker())
                cluster.start()
            with cluster.create_client() as client:
                client.ingest([{"user_id": f"u{label}", "text": texts[0], "label": label}])
                client.wait_until_settled(WAIT_SECONDS)
                predictions.append(client.predict(texts))
            assert wait_until(predict_on_worker)["scores"] == predictions[-1].scores
    assert predictions[0].scores != predictions[1].scores


def test_moved_cluster_says_that_it_waits_for_the_earlier_leases(start_cluster, tmp_path):
    cluster = start_cluster(create_archive_config(tmp_path / "archive", lease_seconds=60), node_count=1)
    cluster.stop()
    cluster.data_directory.rename(tmp_path / "cluster-1")
    with closing(TemporaryCluster(tmp_path / "cluster-1", cluster.config_text, node_count=1)) as moved_cluster:
        moved_cluster.start("--moved")
        description = moved_cluster.read_description()
        request = (description.gateway_urls[0], "GET", "/v1/status?timeout_seconds=1", description.token)
        wait_until(lambda: "waits for the leases" in send_request(*request).body.get("error", ""))
