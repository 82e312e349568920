"""Real clusters to back up and restore."""

import contextlib
import shutil
import signal
import sqlite3
import subprocess

from expunge import Client
from expunge.client.description import read_description
from expunge.cluster.archive_location import TEMPORARY_ARCHIVE_NAME
from expunge.cluster.ports import reserve_ports
from expunge.cluster.temporary import EXPUNGE_COMMAND
from expunge.storage.archive.ledger_archive import ARCHIVE_KEY
from tests.support.commands import get_json_output
from tests.support.disks import (
    create_canary,
)
from tests.support.system import (
    SHARD_COUNT,
    compute_expected_digests,
    create_config,
    create_records,
    get_settled_digests,
    remove_users,
)
from tests.support.waiting import WAIT_SECONDS, wait_until

TEXTS = ["word1 word2 word3"]
RECORDS = create_records() + [create_canary(f"u{index}") for index in range(6)]
OBJECT_PATTERN = "node-*/objects/*/*"


def start_with_backup(start_cluster, backup_directory, extra_config="", **options):
    cluster = start_cluster(create_config(extra=extra_config), **options)
    with cluster.create_client() as client:
        client.ingest(RECORDS)
        client.wait_until_settled(WAIT_SECONDS)
    run_backup(cluster, backup_directory)
    return cluster


def get_archive_directory(cluster):
    """The default archive of a test's cluster is in its data directory, so a snapshot of that includes it."""
    return cluster.data_directory / TEMPORARY_ARCHIVE_NAME


@contextlib.contextmanager
def unmount_archive(cluster):
    """Erasures stay `queued` within the context."""
    directory = get_archive_directory(cluster)
    unmounted_directory = directory.rename(directory.with_suffix(".unmounted"))
    yield
    unmounted_directory.rename(directory)


def delete_archive(cluster):
    shutil.rmtree(get_archive_directory(cluster))
    get_archive_directory(cluster).mkdir()


def delete_ledger_items(cluster, key_pattern):
    for path in cluster.data_directory.glob("node-*/ledger/ledger.sqlite"):
        with contextlib.closing(sqlite3.connect(path)) as connection, connection:
            connection.execute("DELETE FROM items WHERE key LIKE ?", (key_pattern,))


def convert_to_cluster_without_archive(cluster):
    """Stop `cluster`, and leave the disks of one that ran without an archive, as releases before 0.8.0 allowed."""
    cluster.stop()
    delete_archive(cluster)
    delete_ledger_items(cluster, ARCHIVE_KEY)


def run_backup(cluster, directory):
    return get_json_output("backup", "--data-directory", cluster.data_directory, "--output", directory)


def run_restore(cluster, directory, *flags, expected_status=0):
    arguments = ["restore", "--data-directory", cluster.data_directory, "--backup", directory, *flags]
    return get_json_output(*arguments, expected_status=expected_status)


def check_cluster(client, records, erased_ids):
    assert get_settled_digests(client) == compute_expected_digests(remove_users(records, erased_ids))
    assert client.ingest([create_canary(user_id) for user_id in erased_ids]).suppressed == len(erased_ids)
    assert all(client.audit_shard(index).is_match for index in range(SHARD_COUNT))
    wait_until(lambda: client.get_status().unpurged_erasures == 0)


@contextlib.contextmanager
def run_nodes(directory, names, *flags):
    with contextlib.ExitStack() as resources:
        for name in names:
            arguments = ["--config", directory / "cluster.toml", "--name", name, "--data-directory", directory / name]
            supervisor = resources.enter_context(subprocess.Popen([*EXPUNGE_COMMAND, "node", *arguments, *flags]))
            resources.callback(supervisor.send_signal, signal.SIGTERM)
        wait_until(lambda: all((directory / name / "cluster.json").exists() for name in names), 400)
        description = read_description(directory / names[0])
        with Client(description.gateway_urls, description.token, timeout_seconds=WAIT_SECONDS) as client:
            yield client


def start_etcd(directory, resources):
    port = reserve_ports(1, resources)
    url, peer_url = f"http://127.0.0.1:{port}", f"http://127.0.0.1:{port + 1}"
    flags = {
        "data-dir": directory,
        "listen-client-urls": url,
        "advertise-client-urls": url,
        "listen-peer-urls": peer_url,
    }
    command = ["etcd", *(f"--{name}={value}" for name, value in flags.items())]
    resources.callback(resources.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL)).kill)
    return url


def write_cluster_config(directory, names, resources, extra_settings=""):
    """Write the `cluster.toml` of `run_nodes`. Its secrets are the `secrets.json` beside it."""
    base_port = reserve_ports(len(names), resources)
    nodes = ", ".join(f'{{name = "{name}", base_port = {base_port + 50 * i}}}' for i, name in enumerate(names))
    settings = f'[cluster]\nnodes = [{nodes}]\nsecrets_file = "secrets.json"\nledger_archive = "archive"\n'
    (directory / "cluster.toml").write_text(create_config(extra=settings + extra_settings))
