"""The long polls of the SDK and of the status page, through the shipped nginx configuration."""

import os
import shutil
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack

import pyarrow as pa
import pytest
from playwright.sync_api import expect, sync_playwright

from expunge import Client
from expunge.client.async_client import LONG_POLL_SECONDS
from expunge.data.records.arrow_records import encode_arrow_records
from tests.support.commands import get_json_output
from tests.support.fake_serving import find_free_port
from tests.support.machines import NODE_NAMES, MachineCluster
from tests.support.nginx import create_server_config, run_nginx, suspend_role
from tests.support.waiting import WAIT_SECONDS
from tests.system.test_status_page import BROWSER_ARGUMENTS, sign_in

pytestmark = pytest.mark.skipif(not shutil.which("nginx") and not os.environ.get("CI"), reason="nginx is not on PATH")

TIMEOUT_SECONDS = 10


@pytest.fixture
def cluster(tmp_path):
    with MachineCluster(tmp_path) as cluster:
        arguments = ["--config", tmp_path / "expunge.toml", "--output", tmp_path / "certificates"]
        get_json_output("init-certificates", *arguments, "--shared-name", "expunge.example.com")
        for name in NODE_NAMES:
            shutil.copytree(tmp_path / "certificates" / name, tmp_path / name / "etc" / "tls", dirs_exist_ok=True)
        cluster.start_nodes()
        yield cluster


def test_erase_behind_nginx_outlasts_its_timeout_while_queued(cluster, tmp_path):
    user_ids, port = [f"u{index}" for index in range(200)], find_free_port()
    with cluster.create_client() as client:
        client.ingest({"user_id": user_id, "text": "hello", "label": 0} for user_id in user_ids)
        client.wait_until_settled(WAIT_SECONDS)
    url, token = f"https://127.0.0.1:{port}", cluster.secrets.erase_token
    with (
        run_nginx(tmp_path, port, create_server_config(cluster, port)),
        Client(url, token, ca_file=cluster.ca_file, timeout_seconds=TIMEOUT_SECONDS) as client,
        ThreadPoolExecutor(1) as executor,
    ):
        # Without trainers, the vote floor keeps an erasure in every shard queued.
        with suspend_role(cluster, "trainer", NODE_NAMES):
            erasure = executor.submit(client.erase, user_ids[:100])
            wait([erasure], TIMEOUT_SECONDS + LONG_POLL_SECONDS + 3)
        assert erasure.exception(WAIT_SECONDS) is None


def test_status_page_behind_nginx_reports_a_missing_leader(cluster, tmp_path):
    port = find_free_port()
    with run_nginx(tmp_path, port, create_server_config(cluster, port)), sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"), args=BROWSER_ARGUMENTS)
        page = browser.new_page(ignore_https_errors=True)
        page.goto(f"https://127.0.0.1:{port}")
        sign_in(page, cluster.secrets.monitor_token)
        page.locator("#dashboard").wait_for(timeout=1000 * WAIT_SECONDS)
        with suspend_role(cluster, "controller", NODE_NAMES):
            expect(page.locator("#state")).to_have_text("No leader", timeout=25_000)


def test_wait_behind_nginx_outlasts_a_gateway_that_freezes(cluster, tmp_path):
    port, call_count = find_free_port(), 2 * len(NODE_NAMES)
    with (
        run_nginx(tmp_path, port, create_server_config(cluster, port)),
        Client(f"https://127.0.0.1:{port}", cluster.secrets.token, ca_file=cluster.ca_file) as client,
        ThreadPoolExecutor(call_count) as executor,
        ExitStack() as frozen_gateway,
    ):
        client.ingest({"user_id": f"u{index}", "text": "hello", "label": 0} for index in range(200))
        client.wait_until_settled(WAIT_SECONDS)
        with suspend_role(cluster, "trainer", NODE_NAMES):
            erasure = client.erase(["u0"], wait="queued")
            calls = [executor.submit(erasure.wait_until, "retrained") for _ in range(call_count)]
            wait(calls, 2)  # The long polls reach every gateway.
            frozen_gateway.enter_context(suspend_role(cluster, "gateway", ["c"]))
        assert [call.exception(WAIT_SECONDS) for call in calls] == [None] * call_count


@pytest.mark.parametrize("call_name", ["preview", "ingest"])
def test_request_of_a_gateway_that_freezes_reaches_another_one(cluster, tmp_path, call_name):
    port, record = find_free_port(), {"user_id": "u1", "text": "hello", "label": 0}
    with cluster.create_client() as client:
        client.ingest([record])
    config = create_server_config(cluster, port).replace("proxy_read_timeout 2m", "proxy_read_timeout 5s")
    # nginx sends its first request to the first gateway.
    with (
        ThreadPoolExecutor(1) as executor,
        run_nginx(tmp_path, port, config.replace("fail_timeout=1s", "weight=100 fail_timeout=1h", 1)),
        Client(f"https://127.0.0.1:{port}", cluster.secrets.token, ca_file=cluster.ca_file) as client,
        ExitStack() as suspensions,
    ):
        client.get_specification()
        with suspend_role(cluster, "controller", NODE_NAMES):
            if call_name == "preview":
                call = executor.submit(client.preview_erasure, ["u1"])
            else:
                call = executor.submit(client.ingest_arrow, encode_arrow_records(pa.Table.from_pylist([record])))
            assert not wait([call], 2).done
            suspensions.enter_context(suspend_role(cluster, "gateway", NODE_NAMES[:1]))
        assert call.exception(WAIT_SECONDS) is None
