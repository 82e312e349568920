"""A pretrained base is fetched once, and the cluster then needs only its own copies."""

import os
import shutil
import signal
from contextlib import ExitStack

import pytest

from expunge.errors import ConflictError, InvalidInputError
from expunge.models.file_digests import compute_path_digest
from expunge.privacy.receipt_page import render_page, verify_receipt
from tests.support.base_plug_ins import MODEL_NAME, write_base
from tests.support.commands import run_expunge
from tests.support.ensembles import build_ensemble, check_ensembles
from tests.support.garage import format_s3_config
from tests.support.machines import MachineCluster
from tests.support.restores import run_backup, run_restore
from tests.support.system import create_config, create_records, remove_users
from tests.support.waiting import WAIT_SECONDS, wait_until
from tests.support.workers import run_worker
from tests.system.test_cluster_identity import NodeSet

RECORDS = create_records(40)


def create_tables(source):
    return {
        "ensemble": {"aggregation": "mean_weights"},
        "model": {"name": MODEL_NAME, "options": {"base": str(source)}},
    }


def create_worker_variables(cluster):
    description = cluster.read_description()
    urls = ",".join(description.gateway_urls)
    return {"EXPUNGE_GATEWAY_URLS": urls, "EXPUNGE_TOKEN": description.worker_token, "PYTHONPATH": os.getcwd()}


def create_default_config(source):
    return (
        f'[ensemble]\nshard_count = 2\naggregation = "mean_weights"\n[training]\nslots_per_node = 1\n'
        f'[model]\nname = "{MODEL_NAME}"\noptions = {{ base = "{source}" }}\n'
    )


def test_base_reaches_workers_and_empty_disks_and_returns_from_a_backup(start_cluster, tmp_path):
    source = write_base(tmp_path / "source", 0.25)
    digest = compute_path_digest(source).hex()
    cluster = start_cluster(create_config())
    copies = [cluster.data_directory / f"node-{index}/bases/{digest}" for index in range(3)]
    variables = create_worker_variables(cluster)
    with cluster.create_client() as client, run_worker(tmp_path / "worker", variables, "--slots=1") as worker:
        worker.read_announcement()
        client.ingest(RECORDS)
        with pytest.raises(InvalidInputError, match="is no directory on"):
            client.create_ensemble("pretrained", create_tables(tmp_path / "absent"))
        with pytest.raises(InvalidInputError, match="contains the cluster's data directory"):
            client.create_ensemble("pretrained", create_tables(tmp_path))
        status = client.create_ensemble("pretrained", create_tables(source))
        assert status.specification.model.base_digest == digest
        assert sum(copy.is_dir() for copy in copies) >= 2
        write_base(source, -1)  # No process may read the source again.
        client.wait_until_built("pretrained", WAIT_SECONDS)
        client.promote_ensemble("pretrained")

        cluster.signal_processes(signal.SIGSTOP, role="trainer")
        client.erase(["u0", "u1"], wait="retrained")
        cluster.signal_processes(signal.SIGCONT, role="trainer")
        signed = client.get_receipt(user_id="u0")
        receipt = verify_receipt(render_page(signed).encode(), client.get_receipt_key().public_key_pem.encode())
        assert [(base.ensemble, base.name, base.sha256) for base in receipt.bases] == [
            ("pretrained", str(source), digest)
        ]
        assert digest in render_page(signed).partition("<script")[0]

        wait_until(lambda: all(copy.is_dir() for copy in copies))
        write_base(copies[0], 7)
        cluster.signal_processes(signal.SIGKILL, node="node-0", role="predictor")
        wait_until(lambda: copies[0].is_dir() and compute_path_digest(copies[0]).hex() == digest)
        run_backup(cluster, tmp_path / "backup")
    cluster.stop()
    for copy in copies:
        shutil.rmtree(copy)
    run_restore(cluster, tmp_path / "backup")
    cluster.start()
    with cluster.create_client() as client:
        # Without `base`, a new ensemble has the stored one.
        build_ensemble(client, "reseeded", {"ensemble": {"seed": 3}})
        write_base(source, 0.25)  # The expected weights are computed from it.
        check_ensembles(client, remove_users(RECORDS, ["u0", "u1"]), ["default", "pretrained", "reseeded"])


def test_base_of_the_default_ensemble_is_fetched_only_at_the_founding(start_cluster, tmp_path):
    source = write_base(tmp_path / "source", 0.25)
    cluster = start_cluster(create_default_config(source))
    with cluster.create_client() as client:
        client.ingest(RECORDS)
        client.wait_until_settled(WAIT_SECONDS)
        scores = client.predict(["text"]).scores
    cluster.stop()
    shutil.rmtree(source)
    shutil.rmtree(cluster.data_directory / "node-0/bases")
    cluster.start()
    cluster.signal_processes(signal.SIGSTOP, node="node-1", role="predictor")
    cluster.signal_processes(signal.SIGSTOP, node="node-2", role="predictor")
    with cluster.create_client() as client:
        assert client.predict(["text"], timeout_seconds=WAIT_SECONDS).scores == scores
    cluster.signal_processes(signal.SIGCONT)


def test_base_returns_from_the_bucket_after_the_loss_of_every_disk(tmp_path, mock_s3):
    source = write_base(tmp_path / "source", 0.25)
    with ExitStack() as resources:
        nodes = NodeSet(tmp_path, resources)
        nodes.cluster_keys += format_s3_config(mock_s3.config).removeprefix("[cluster]\n")
        nodes.start_nodes("c", "c")
        with nodes.create_client() as client:
            client.ingest(RECORDS)
            build_ensemble(client, "pretrained", create_tables(source))
            # A predictor may refuse an unpromoted ensemble whose latest version it is still loading.
            client.promote_ensemble("pretrained")
            scores = client.predict(["text"]).scores
            client.promote_ensemble("default")  # The restore must also find the base of an unpromoted ensemble.
        shutil.rmtree(source)
        nodes.wipe_nodes("c")
        nodes.start_nodes("c", "c", "--restore")
        result = run_expunge("restore", "--config", tmp_path / "c.toml", "--from-disks", "--allow-lost-ledger")
        assert result.returncode == 0, result.stderr
        nodes.stop_nodes("c")
        nodes.start_nodes("c", "c")
        with nodes.create_client() as client:
            client.wait_until_built("pretrained", WAIT_SECONDS)
            client.wait_until_settled(WAIT_SECONDS, ensemble="pretrained")
            client.promote_ensemble("pretrained")
            prediction = client.predict(["text"])
            assert (prediction.ensemble, prediction.scores) == ("pretrained", scores)


def test_ensemble_trains_only_in_a_slot_with_its_device_and_threads(start_cluster, tmp_path):
    """The plug-in only records the device that it gets, so this needs no GPU."""
    tables, log_path = create_tables(write_base(tmp_path / "source", 0.25)), tmp_path / "training.log"
    tables["model"] |= {"device": "cuda", "thread_count": 2}
    tables["model"]["options"]["log_path"] = str(log_path)
    cluster = start_cluster(create_config(), node_count=1)
    variables = create_worker_variables(cluster) | {"CUDA_VISIBLE_DEVICES": "5,7"}
    with cluster.create_client() as client:
        client.ingest(RECORDS)
        client.create_ensemble("gpu", tables)
        wait_until(lambda: 'no slot has device "cuda" and 2 thread(s)' in (client.get_ensemble("gpu").error or ""))
        with run_worker(tmp_path / "worker", variables, "--device=cpu", "--device=cuda:1", "--threads=3") as worker:
            worker.read_announcement()
            log_path.unlink()  # The gateway and the worker's supervisor have checked the model on a CPU.
            wait_until(
                lambda: (status := client.get_ensemble("gpu")).state == "ready" and not status.has_pending_checks
            )
            client.erase(["u0"], wait="purged")
            with pytest.raises(ConflictError, match="a worker cannot audit"):
                client.audit_shard(0, ensemble="gpu")
    assert set(log_path.read_text().splitlines()) == {"cuda 3 7"}


def test_empty_node_that_starts_without_a_leader_does_not_need_the_source(tmp_path):
    source = write_base(tmp_path / "source", 0.25)
    digest = compute_path_digest(source).hex()
    model_table = f'[model]\nname = "{MODEL_NAME}"\noptions = {{ base = "{source}" }}\n'
    with MachineCluster(tmp_path, extra_tables=model_table) as cluster:
        cluster.start_nodes()
        cluster.kill_nodes("c")
        shutil.rmtree(source)
        shutil.rmtree(cluster.get_data_directory("c"))
        controllers = cluster.list_processes("controller", "ab")
        assert len(controllers) == 2
        for controller in controllers:
            controller.suspend()
        cluster.launch_nodes("c")
        disk_id_path = cluster.get_data_directory("c") / "c/disk_id"
        wait_until(lambda: disk_id_path.exists() or cluster.supervisors["c"].poll() is not None)
        assert cluster.supervisors["c"].poll() is None
        for controller in controllers:
            controller.resume()
        wait_until((cluster.get_data_directory("c") / "c/bases" / digest).is_dir)
        wait_until(
            lambda: (
                cluster.supervisors["c"].poll() is None and (cluster.get_data_directory("c") / "cluster.json").exists()
            )
        )
