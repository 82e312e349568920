"""A restore from the bucket alone, when the configuration omits the cluster's model version."""

from contextlib import ExitStack

from expunge.services.store.identity_copy import IDENTITY_FILE_NAME
from tests.support.commands import run_expunge
from tests.support.garage import format_s3_config
from tests.support.system import create_records
from tests.support.waiting import wait_until
from tests.system.test_cluster_identity import NodeSet


def test_restore_onto_empty_disks_keeps_an_omitted_model_version_or_refuses(tmp_path, mock_s3):
    with ExitStack() as resources:
        nodes = NodeSet(tmp_path, resources)
        nodes.cluster_keys += format_s3_config(mock_s3.config).removeprefix("[cluster]\n")
        nodes.cluster_keys += '[model]\nname = "subword"\n'
        # Release 0.2.0 founded a cluster with this version, although its file named none.
        nodes.cluster_keys += "version = 1\n"
        nodes.start_nodes("c", "c")
        with nodes.create_client() as client:
            client.ingest(create_records(20))
        (identity_key,) = wait_until(lambda: [key for key in list(mock_s3.objects) if key.endswith(IDENTITY_FILE_NAME)])
        nodes.wipe_nodes("c")
        nodes.cluster_keys = nodes.cluster_keys.removesuffix("version = 1\n")
        nodes.start_nodes("c", "c", "--restore")
        arguments = ["restore", "--config", tmp_path / "c.toml", "--from-disks", "--allow-lost-ledger"]
        identity_data = mock_s3.objects.pop(identity_key)  # Releases through 0.5.0 wrote none.
        result = run_expunge(*arguments)
        assert result.returncode == 1 and "[model]" in result.stderr
        mock_s3.objects[identity_key] = identity_data
        result = run_expunge(*arguments)
        assert result.returncode == 0, result.stderr
        nodes.stop_nodes("c")
        nodes.start_nodes("c", "c")
        with nodes.create_client() as client:
            assert client.get_status().ensembles[0].specification.model.version == 1
