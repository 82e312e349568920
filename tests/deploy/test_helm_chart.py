"""The chart's output, read by the code that its pods run. journal/experiments/helm_chart.py runs those pods."""

import re
import shutil
import subprocess
import tomllib

import pytest
import yaml

from expunge.cli.main import create_app
from expunge.cluster.addresses import list_seed_nodes, parse_node
from expunge.cluster.deployment import ALL_ROLES
from expunge.cluster.validation import check_s3_config
from expunge.config import load_config
from tests.support.machines import DEPLOY_DIRECTORY, REPOSITORY_DIRECTORY

pytestmark = pytest.mark.skipif(shutil.which("helm") is None, reason="needs helm")

CHART_DIRECTORY = DEPLOY_DIRECTORY / "helm" / "expunge"
MANUAL_TEXT = (REPOSITORY_DIRECTORY / "docs/operating/kubernetes.md").read_text()
MANUAL_VALUES = re.search(r"(?s)```yaml\n(.*?)```", MANUAL_TEXT)[1]


def run_helm(*settings):
    command = ["helm", "template", "expunge", CHART_DIRECTORY, "--namespace=spam", "--values=-"]
    return subprocess.run([*command, *settings], input=MANUAL_VALUES, capture_output=True, text=True)


def render_objects(*settings):
    result = run_helm(*settings)
    assert result.returncode == 0, result.stderr
    return {item["kind"]: item for item in yaml.safe_load_all(result.stdout) if item}


def load_rendered_config(objects, directory):
    (directory / "expunge.toml").write_text(objects["ConfigMap"]["data"]["expunge.toml"])
    return load_config(directory / "expunge.toml")


def parse_arguments(workload, **variables):
    (container,) = workload["spec"]["template"]["spec"]["containers"]
    assert variables.keys() <= {variable["name"] for variable in container["env"]}
    arguments = [re.sub(r"\$\((\w+)\)", lambda match: variables[match[1]], item) for item in container["args"]]
    return create_app(arguments).parse_args(arguments)[1].arguments


def test_first_pods_advertise_the_seeds_of_the_rendered_configuration(tmp_path):
    objects = render_objects("--set=nodes.count=7")
    cluster = load_rendered_config(objects, tmp_path).cluster
    flags = [parse_arguments(objects["StatefulSet"], POD_NAME=f"expunge-{i}", POD_ZONE="z") for i in range(5)]
    assert [parse_node("seed", item["advertise_address"], None, "") for item in flags] == list_seed_nodes(cluster)
    assert flags[0]["zone"] == "z" and flags[0]["log_to_stdout"]
    assert f"*.{cluster.seeds[0].partition('.')[2]}" in MANUAL_TEXT
    assert parse_arguments(objects["Deployment"])["slots"] == 8
    # Growth restarts no pod.
    assert objects["StatefulSet"]["spec"]["template"] == render_objects()["StatefulSet"]["spec"]["template"]
    version = tomllib.loads((REPOSITORY_DIRECTORY / "pyproject.toml").read_text())["project"]["version"]
    assert objects["StatefulSet"]["spec"]["template"]["spec"]["containers"][0]["image"].endswith(f":{version}")


def test_bucket_and_autoscaling(tmp_path):
    keys = {"endpoint": "https://s3.example.com", "bucket": "2027", "metadata_endpoint": "http://127.0.0.1"}
    objects = render_objects(
        "--set=ledgerArchive.claimName=,workers.autoscaling.prometheusUrl=http://prometheus",
        *(f"--set=ledgerArchive.bucket.{key}={value}" for key, value in keys.items()),
    )
    check_s3_config("ledger_archive", load_rendered_config(objects, tmp_path).cluster.ledger_archive)
    query = objects["ScaledObject"]["spec"]["triggers"][0]["metadata"]["query"]
    assert query.replace('{namespace="spam"}', "") in (REPOSITORY_DIRECTORY / "docs/operating/workers.md").read_text()
    assert "replicas" not in objects["Deployment"]["spec"]


@pytest.mark.parametrize(
    ("setting", "message"),
    [
        ("nodes.count=4", "at most nodes.count"),
        ("ledgerArchive.claimName=", "exactly one"),
        ("secretName=", "secretName"),
    ],
)
def test_invalid_values_are_refused(setting, message):
    result = run_helm(f"--set={setting}")
    assert result.returncode == 1 and message in result.stderr


def test_every_revision_has_a_rollback_hook_that_drains_the_nodes_beyond_its_count():
    job = render_objects("--set=nodes.count=7")["Job"]
    assert job["metadata"]["annotations"]["helm.sh/hook"] == "pre-rollback"
    assert parse_arguments(job) == {"stateful_set": "expunge", "node_count": 7}


@pytest.mark.parametrize(
    "setting",
    [
        "nodes.count=7",
        "workers.count=2",
        "nodes.volume.whenScaled=Delete",
        "image.tag=other",
        "config.clusterKeys=quorum_size = 3",
        "nodes.hasZones=false",
        "ledgerArchive.claimName=other",
        "serviceAccountName=other",
        "clusterDomain=other",
    ],
)
def test_checksum_that_selects_the_upgrade_hook_changes_exactly_with_the_pods(setting):
    old, new = (render_objects(*settings)["StatefulSet"] for settings in ([], [f"--set={setting}"]))
    has_same_pods = old["spec"]["template"] == new["spec"]["template"]
    assert (old["metadata"]["annotations"] == new["metadata"]["annotations"]) == has_same_pods


def test_pod_serves_until_the_service_has_removed_it():
    pod = render_objects()["StatefulSet"]["spec"]["template"]["spec"]
    command, seconds = pod["containers"][0]["lifecycle"]["preStop"]["exec"]["command"]
    assert command == "sleep" and 0 < int(seconds) <= pod["terminationGracePeriodSeconds"] - 60


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/helm-plug-in-memory-kills-node.md")
def test_trainers_share_no_memory_limit_with_the_quorum():
    for container in render_objects()["StatefulSet"]["spec"]["template"]["spec"]["containers"]:
        roles = create_app(container["args"]).parse_args(container["args"])[1].arguments.get("roles", ALL_ROLES)
        assert not ("trainer" in roles and "controller" in roles)
