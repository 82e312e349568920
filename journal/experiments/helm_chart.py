"""Installs the Helm chart on a real Kubernetes control plane, and runs its pods' commands in namespaces.

    python -m journal.experiments.helm_chart INSTALLATION OUTPUT_DIRECTORY [KEDA_CRD_FILE]

INSTALLATION is a copy of the image's /opt/expunge. It needs root, and etcd, helm, kubectl, kube-apiserver,
kube-controller-manager and kube-scheduler on PATH. No kubelet and no container runs: `PodRunner` stands in for both.
Everything listens inside a network namespace that is private to this process.
"""

import base64
import contextlib
import itertools
import json
import os
import re
import shlex
import signal
import ssl
import subprocess
import sys
import threading
import time
import urllib.error
import urllib.request
from datetime import UTC, datetime
from pathlib import Path

import psutil

from expunge import Client
from expunge.errors import ExpungeError
from faults import namespaces

CHART_DIRECTORY = Path(__file__).parents[2] / "deploy" / "helm" / "expunge"
API_URL = "https://127.0.0.1:26443"
PODS_PATH = "/api/v1/namespaces/spam/pods"
DOMAIN = "expunge-nodes.spam.svc.cluster.local"
NETWORK_NAMES = [f"pod-{index}" for index in range(40)]
HOSTS_FILE_BYTES = 4096
installation, directory = Path(sys.argv[1]).resolve(), Path(sys.argv[2]).resolve()


def run_command(*command, input_text=None):
    result = subprocess.run(list(map(str, command)), input=input_text, text=True, capture_output=True)
    assert result.returncode == 0, f"{command}: {result.stdout}{result.stderr}"
    return result.stdout


def call_api(path, body=None, method=None):
    content_type = "application/merge-patch+json" if method == "PATCH" else "application/json"
    headers = {"Authorization": "Bearer admin", "Content-Type": content_type}
    request = urllib.request.Request(API_URL + path, body and json.dumps(body).encode(), headers, method=method)
    context = ssl.create_default_context(cafile=directory / "api" / "apiserver.crt")
    with urllib.request.urlopen(request, context=context, timeout=30) as response:
        return json.load(response)


def wait_until(predicate, timeout_seconds=600):
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError, ExpungeError):
            if result := predicate():
                return result
        time.sleep(0.5)
    raise TimeoutError(predicate)


def start_control_plane():
    (directory / "tokens.csv").write_text("admin,admin,admin,system:masters\n")
    run_command("openssl", "genrsa", "-out", directory / "accounts.key", "2048")
    kubeconfig = {
        "clusters": [{"name": "c", "cluster": {"server": API_URL, "certificate-authority": "api/apiserver.crt"}}],
        "users": [{"name": "u", "user": {"token": "admin"}}],
        "contexts": [{"name": "c", "context": {"cluster": "c", "user": "u", "namespace": "spam"}}],
        "current-context": "c",
    }
    (directory / "kubeconfig").write_text(json.dumps(kubeconfig))
    os.environ["KUBECONFIG"] = str(directory / "kubeconfig")
    commands = [
        "etcd --data-dir /run/etcd --listen-client-urls http://127.0.0.1:26379 --advertise-client-urls"
        " http://127.0.0.1:26379 --listen-peer-urls http://127.0.0.1:26380",
        "kube-apiserver --etcd-servers http://127.0.0.1:26379 --bind-address 127.0.0.1 --secure-port 26443 --cert-dir"
        f" api --advertise-address {namespaces.CLIENT_ADDRESS} --token-auth-file tokens.csv --authorization-mode RBAC"
        " --service-account-key-file accounts.key --service-account-signing-key-file accounts.key"
        " --service-account-issuer https://127.0.0.1 --service-cluster-ip-range 198.51.100.0/24"
        " --disable-admission-plugins TaintNodesByCondition --feature-gates PodTopologyLabelsAdmission=true",
        "kube-controller-manager --kubeconfig kubeconfig --secure-port 0 --leader-elect=false"
        " --controllers *,-node-lifecycle-controller",
        "kube-scheduler --kubeconfig kubeconfig --secure-port 0 --leader-elect=false",
    ]
    for index, command in enumerate(map(str.split, commands)):
        with (directory / f"{command[0]}.log").open("w") as log:
            subprocess.Popen(command, cwd=directory, stdout=log, stderr=log)
        if index == 1:
            labels = {"pod-security.kubernetes.io/enforce": "restricted"}
            wait_until(
                lambda labels=labels: call_api("/api/v1/namespaces", {"metadata": {"name": "spam", "labels": labels}})
            )
    for index in range(9):
        labels = {"kubernetes.io/hostname": f"machine-{index}", "topology.kubernetes.io/zone": f"zone-{index % 3}"}
        status = {"allocatable": {"cpu": "64", "memory": "256Gi", "pods": "20"}}
        call_api("/api/v1/nodes", {"metadata": {"name": f"machine-{index}", "labels": labels}, "status": status})
    for index, mode in enumerate(["ReadWriteMany", *["ReadWriteOnce"] * 8]):
        spec = {"capacity": {"storage": "100Gi"}, "accessModes": [mode], "hostPath": {"path": "/unused"}}
        call_api("/api/v1/persistentvolumes", {"metadata": {"name": f"volume-{index}"}, "spec": spec})
    spec = {"accessModes": ["ReadWriteMany"], "resources": {"requests": {"storage": "1Gi"}}}
    call_api("/api/v1/namespaces/spam/persistentvolumeclaims", {"metadata": {"name": "archive"}, "spec": spec})


class PodRunner(threading.Thread):
    """Runs one scheduled pod's containers in turn, as the user, with the mounts and a read-only root. None restarts."""

    network_indexes = itertools.count()

    def __init__(self, pod):
        super().__init__(daemon=True)
        self.pod, self.path = pod, f"{PODS_PATH}/{pod['metadata']['name']}"
        self.network_index = next(self.network_indexes)
        self.address = namespaces.get_node_address(self.network_index)
        self.directory = directory / "pods" / f"{pod['metadata']['name']}-{self.network_index}"
        self.is_deleted = threading.Event()

    def create_volume(self, volume):
        claim_name = volume.get("persistentVolumeClaim", {}).get("claimName")
        path = directory / "claims" / claim_name if claim_name else self.directory / volume["name"]
        path.mkdir(parents=True, exist_ok=True)
        files, mode = {}, 0o644
        if source := volume.get("configMap"):
            files = call_api(f"/api/v1/namespaces/spam/configmaps/{source['name']}")["data"]
        elif source := volume.get("secret"):
            files, mode = read_secret(source["secretName"]), source["defaultMode"]
            files = {item["path"]: files[item["key"]] for item in source.get("items", [])} or files
        for name, text in files.items():
            (path / name).write_text(text)
            (path / name).chmod(mode)
        for item in (path, *(path / name for name in files)):
            os.chown(item, 0, self.pod["spec"]["securityContext"]["fsGroup"])
        path.chmod(0o2775)
        return path

    def resolve_variable(self, variable):
        source, metadata = variable.get("valueFrom", {}), self.pod["metadata"]
        if reference := source.get("fieldRef"):
            label = re.fullmatch(r"metadata.labels\['(.*)'\]", reference["fieldPath"])
            return metadata["labels"].get(label[1], "") if label else metadata[reference["fieldPath"].split(".")[1]]
        return variable["value"]

    def start_container(self, container):
        volumes = {volume["name"]: self.create_volume(volume) for volume in self.pod["spec"]["volumes"]}
        variables = {variable["name"]: self.resolve_variable(variable) for variable in container["env"]}
        variables |= {"PATH": "/opt/expunge/bin:/usr/bin:/bin:/usr/sbin", "NUMBA_CACHE_DIR": "/tmp/kernel-cache"}
        arguments = [re.sub(r"\$\((\w+)\)", lambda match: variables[match[1]], item) for item in container["args"]]
        mounts = sorted(container["volumeMounts"], key=lambda mount: mount["mountPath"] == "/tmp")
        user = self.pod["spec"]["securityContext"]["runAsUser"]
        script = [
            f"mount --bind -o ro {installation} /opt/expunge",
            *(
                f"mount --bind {'-r' * mount.get('readOnly', 0)} {volumes[mount['name']]} {mount['mountPath']}"
                for mount in mounts
            ),
            "mount -o remount,bind,ro / && cd /",
            f"exec setpriv --reuid {user} --regid {user} --clear-groups --no-new-privs --bounding-set -all"
            f" /opt/expunge/bin/entrypoint {shlex.join(arguments)}",
        ]
        command = [*namespaces.get_command_prefix(NETWORK_NAMES[self.network_index]), "unshare", "--pid", "--fork"]
        command += ["--mount-proc", "--kill-child", "sh", "-c", " && ".join(script)]
        with (self.directory / "stdout").open("a") as output, (self.directory / "stderr").open("a") as errors:
            return subprocess.Popen(command, env=variables, stdin=subprocess.DEVNULL, stdout=output, stderr=errors)

    def send_probe(self, container, probe_name):
        if (request := container.get(probe_name, {}).get("httpGet")) is None:
            return True
        (port,) = [port["containerPort"] for port in container["ports"] if port["name"] == request["port"]]
        with contextlib.suppress(OSError):
            url = f"{request['scheme']}://{self.address}:{port}{request['path']}"
            # A kubelet does not verify the certificate of a probe either.
            urllib.request.urlopen(url, timeout=2, context=ssl._create_unverified_context()).close()
            return True
        return False

    def report_status(self, phase, is_ready):
        now = datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
        conditions = [{"type": "Ready", "status": str(is_ready), "lastTransitionTime": now}]
        status = {"phase": phase, "podIP": self.address, "podIPs": [{"ip": self.address}], "conditions": conditions}
        call_api(f"{self.path}/status", {"status": status}, "PATCH")

    def run(self):
        self.report_status("Running", False)
        for container in (*self.pod["spec"].get("initContainers", []), *self.pod["spec"]["containers"]):
            process, has_started, was_ready = self.start_container(container), False, False
            while not self.is_deleted.wait(1) and process.poll() is None:
                has_started = has_started or self.send_probe(container, "startupProbe")
                if (is_ready := has_started and self.send_probe(container, "readinessProbe")) != was_ready:
                    assert self.send_probe(container, "livenessProbe")
                    self.report_status("Running", was_ready := is_ready)
            if process.poll() is None:
                psutil.Process(process.pid).children()[0].send_signal(signal.SIGTERM)
            if process.wait(self.pod["spec"]["terminationGracePeriodSeconds"]):
                print(f"{self.directory} exited with {process.returncode}", flush=True)
                break
        self.report_status("Failed" if process.returncode else "Succeeded", False)
        self.is_deleted.wait()
        with contextlib.suppress(urllib.error.HTTPError):
            call_api(
                self.path, {"gracePeriodSeconds": 0, "preconditions": {"uid": self.pod["metadata"]["uid"]}}, "DELETE"
            )


def read_secret(name):
    data = call_api(f"/api/v1/namespaces/spam/secrets/{name}")["data"]
    return {key: base64.b64decode(value).decode() for key, value in data.items()}


def run_pods():
    """Also writes the endpoints of the headless Service to the hosts file, which stands in for DNS."""
    runners = {}
    while True:
        for pod in call_api(PODS_PATH)["items"]:
            if (uid := pod["metadata"]["uid"]) not in runners and pod["spec"].get("nodeName"):
                runners[uid] = PodRunner(pod)
                runners[uid].start()
            if uid in runners and pod["metadata"].get("deletionTimestamp"):
                runners[uid].is_deleted.set()
        path = "/apis/discovery.k8s.io/v1/namespaces/spam/endpointslices?labelSelector=kubernetes.io/service-name"
        lines = [
            f"{endpoint['addresses'][0]} {endpoint['hostname']}.{DOMAIN}\n"
            for item in call_api(f"{path}=expunge-nodes")["items"]
            for endpoint in item["endpoints"] or []
            if endpoint["conditions"]["ready"]
        ]
        with open("/etc/hosts", "r+") as file:
            file.write("".join(["127.0.0.1 localhost\n", *lines]).ljust(HOSTS_FILE_BYTES))
        time.sleep(0.5)


def create_mount_points():
    """The overlays and the hosts file are private to this process's mount namespace."""
    for index, path in enumerate(("/etc", "/opt", "/mnt", "/var/lib")):
        upper, work = Path(f"/run/upper-{index}"), Path(f"/run/work-{index}")
        upper.mkdir(), work.mkdir()
        run_command("mount", "-t", "overlay", "-o", f"lowerdir={path},upperdir={upper},workdir={work}", "none", path)
    for path in ("config", "secrets", "tls", "/opt/expunge", "/mnt/expunge-archive", "/var/lib/expunge"):
        Path("/etc/expunge", path).mkdir(parents=True, exist_ok=True)
    for name, text in {"hosts": "127.0.0.1 localhost\n", "nsswitch.conf": "passwd: files\nhosts: files\n"}.items():
        (directory / name).write_text(text)
        run_command("mount", "--bind", directory / name, f"/etc/{name}")


def run_helm(*settings):
    start_time = time.monotonic()
    run_command(
        "helm", "upgrade", "--install", "expunge", CHART_DIRECTORY, "--reuse-values", "--timeout=15m", *settings
    )
    run_command("kubectl", "rollout", "status", "statefulset/expunge", "--timeout=15m")
    print(f"helm {settings[-1]}: {time.monotonic() - start_time:.0f} s", flush=True)


def evict_pod(name):
    try:
        call_api(
            f"{PODS_PATH}/{name}/eviction", {"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": name}}
        )
    except urllib.error.HTTPError as error:
        return error.code
    return 201


def check_chart():
    expunge = [sys.executable, "-m", "expunge"]
    (directory / "seeds.toml").write_text(f'[cluster]\nseeds = ["expunge-0.{DOMAIN}"]')
    run_command(*expunge, "init-secrets", "--output", directory / "secrets.json")
    arguments = ["--config", directory / "seeds.toml", "--output", directory, "--shared-name", f"*.{DOMAIN}"]
    run_command(*expunge, "init-certificates", *arguments)
    secrets, create_secret = (
        json.loads((directory / "secrets.json").read_text()),
        ["kubectl", "create", "secret", "generic"],
    )
    literals = [f"--from-literal={name}={secrets[name]}" for name in ("token", "worker_token")]
    run_command(*create_secret, "secrets", f"--from-file={directory}/secrets.json", *literals)
    files = {"tls.crt": "certificate.pem", "tls.key": "key.pem", "ca.crt": "ca.pem"}
    run_command(*create_secret, "tls", *(f"--from-file={key}={directory}/shared/{name}" for key, name in files.items()))
    tables = "config.tables=[ensemble]\nshard_count = 12\n[training]\nslots_per_node = 1\n"
    required = "image.repository=expunge,secretName=secrets,tlsSecretName=tls,ledgerArchive.claimName=archive"
    run_helm(f"--set={tables}", f"--set={required},workers.slots=1")

    urls = [f"https://expunge-{index}.{DOMAIN}:8700" for index in range(5)]
    client = Client(urls, token=secrets["token"], ca_file=directory / "shared" / "ca.pem")
    client.ingest([{"user_id": f"user-{i}", "text": f"private text {i % 2}", "label": i % 2} for i in range(600)])
    client.wait_until_settled(300)
    print({node.name: node.zone for node in client.get_status().nodes}, flush=True)
    outcomes, has_ended = [], threading.Event()

    def send_predictions():
        while not has_ended.is_set():
            try:
                outcomes.append(client.predict(["private text 1"]).labels[0])
            except ExpungeError as error:
                outcomes.append(str(error))
            time.sleep(0.02)

    threading.Thread(target=send_predictions, daemon=True).start()
    run_helm("--set=config.clusterKeys=replaced_volumes_are_destroyed = true")
    run_helm("--set=nodes.count=7,workers.count=1")
    wait_until(lambda: len((status := client.get_status()).nodes) == 7 and status.workers)
    wait_until(lambda: evict_pod("expunge-0") == 201)
    assert evict_pod("expunge-1") == 429
    wait_until(lambda: call_api("/apis/apps/v1/namespaces/spam/statefulsets/expunge")["status"]["readyReplicas"] < 7)
    wait_until(lambda: call_api("/apis/apps/v1/namespaces/spam/statefulsets/expunge")["status"]["readyReplicas"] == 7)
    run_helm("--set=nodes.count=5")
    status = wait_until(lambda: (status := client.get_status()).health == "healthy" and status)
    assert len(status.nodes) == 5
    client.erase(["user-1"]).wait_until("purged", 300)
    if len(sys.argv) > 3:
        run_command("kubectl", "create", "-f", sys.argv[3])
        run_command("kubectl", "wait", "--for=condition=established", "crd/scaledobjects.keda.sh")
        run_helm("--set=workers.autoscaling.prometheusUrl=http://prometheus:9090")
    has_ended.set()
    lines = [line for path in directory.glob("pods/expunge-[0-9]*/stdout") for line in path.read_text().splitlines()]
    assert all(json.loads(line) and "private text" not in line and "user-" not in line for line in lines)
    failures = [outcome for outcome in outcomes if outcome != 1]
    print(f"{len(lines)} lines of JSON, {len(outcomes)} predictions, failures: {failures}", flush=True)
    assert not failures


if __name__ == "__main__":
    assert namespaces.enter_private_namespaces()
    directory.mkdir()
    namespaces.create_network(NETWORK_NAMES)
    create_mount_points()
    try:
        start_control_plane()
        threading.Thread(target=run_pods, daemon=True).start()
        check_chart()
    finally:
        for child in psutil.Process().children(recursive=True):
            with contextlib.suppress(psutil.NoSuchProcess):
                child.kill()
