"""The status page in Chromium, against a real cluster."""

import shutil
import signal

import msgspec
import pytest
from playwright.sync_api import expect, sync_playwright

from tests.support.system import SHARD_COUNT, create_config, create_records, get_shard_index, send_request
from tests.support.waiting import WAIT_SECONDS, wait_until
from tests.support.workers import run_worker

BROWSER_ARGUMENTS = ["--disable-quic", "--disable-background-networking", "--disable-component-update"]
expect.set_options(timeout=1000 * WAIT_SECONDS)


@pytest.fixture
def page():
    """A page that fails the test after a script error or a violation of the content security policy."""
    assert shutil.which("chromium"), "the tests of the status page need `chromium` on PATH"
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"), args=BROWSER_ARGUMENTS)
        page, errors, messages = browser.new_page(viewport={"width": 1280, "height": 720}), [], []
        page.on("pageerror", lambda error: errors.append(error))
        page.on("console", lambda message: messages.append(message.text))
        yield page
        assert errors + [text for text in messages if not text.startswith("Failed to load resource")] == []


def sign_in(page, token: str) -> None:
    page.get_by_label("Token").fill(token)
    page.get_by_role("button", name="Sign in").click()


def test_page_needs_the_monitor_token_and_keeps_it_out_of_urls(start_cluster, page, tmp_path):
    description = start_cluster(create_config()).read_description()
    url, requested_urls = description.gateway_urls[0], []
    shell = send_request(url, "GET", "/", None)
    assert "default-src 'none'" in shell.headers["content-security-policy"]
    assert "unsafe" not in shell.headers["content-security-policy"]
    assert b"node-0" not in shell.body
    page.on("request", lambda request: requested_urls.append(request.url))
    page.goto(url)
    for token, message in (("wrong", "not a valid token"), ("é", "ASCII"), (description.predict_token, "cannot view")):
        sign_in(page, token)
        expect(page.get_by_role("alert")).to_contain_text(message)
        expect(page.locator("#dashboard")).to_be_hidden()
    sign_in(page, description.monitor_token)
    expect(page.locator("#shards .empty")).to_have_count(SHARD_COUNT)
    expect(page.locator("#warnings")).to_contain_text("SQLite")
    expect(page.locator("#state")).to_have_text("Empty")
    page.reload()
    expect(page.locator("#nodes tr")).to_have_count(3)
    with run_worker(
        tmp_path / "worker", {"EXPUNGE_GATEWAY_URLS": url, "EXPUNGE_TOKEN": description.token}, "--slots=2"
    ):
        expect(page.locator("#nodes tr").nth(3)).to_contain_text("2 (0 busy)")
    page.get_by_role("button", name="Sign out").click()
    page.reload()
    expect(page.get_by_label("Token")).to_be_visible()
    assert all(item.startswith(f"{url}/") and description.monitor_token not in item for item in requested_urls)


def test_page_follows_a_wave_a_timed_out_node_and_a_lost_leader(start_cluster, page):
    cluster = start_cluster(create_config())
    description = cluster.read_description()
    page.goto(description.gateway_urls[0])
    sign_in(page, description.monitor_token)
    with cluster.create_client() as client:
        client.ingest(create_records())
        client.wait_until_settled(WAIT_SECONDS)
        expect(page.locator("#voters")).to_have_text("4 of 4")
        wait_until(lambda: client.predict(["word1"]) and page.locator("#prediction-rate").inner_text() != "0")
        # Without trainers, one shard stays dropped, and the floor keeps the other three voting.
        cluster.signal_processes(signal.SIGSTOP, role="trainer")
        client.erase(["u0"])
        body, headers = {"user_ids": [f"u{index}" for index in range(1, 100)]}, {"Prefer": "respond-async"}
        send_request(description.gateway_urls[0], "POST", "/v1/erasures", description.token, body, headers)
        expect(page.locator("#shards .pending, #shards .replacing")).to_have_count(3)
        expect(page.locator("#voters")).to_have_text("3 of 4")
        expect(page.locator("#deadline-text")).to_contain_text("Queued requests: 1 (99 wave ids). The")
        expect(page.locator("#queued")).to_have_text("1 (99 wave ids)")
        page.locator("#shards div").nth(get_shard_index("u0")).hover()
        expect(page.locator("#shard-details")).to_contain_text(f"Shard {get_shard_index('u0')}: dropped")
        expect(page.locator("#shard-details")).to_contain_text("dropped for an erasure")
        expect(page.locator("#shard-details")).to_contain_text("number 1 in the queue")
        expect(page.locator("#wave")).to_contain_text("0 of 99 ids acknowledged")
        expect(page.locator("#wave")).to_contain_text("no trainer is up")
        expect(page.locator("#state")).to_have_text("Degraded")
        for chart in ("voter-chart", "queue-chart", "age-chart"):
            series = page.locator(f"#{chart} .series")
            wait_until(lambda series=series: series.evaluate("path => path.getBBox().height") > 0)
        cluster.signal_processes(signal.SIGCONT)
        expect(page.locator("#state")).to_have_text("Settled")
        expect(page.locator("#shards .voting")).to_have_count(4)
        expect(page.locator("#wave")).to_be_hidden()
    # Headless Chromium never hides a tab.
    page.evaluate("() => { Object.defineProperty(document, 'hidden', {value: true, configurable: true}); }")
    cluster.signal_processes(signal.SIGSTOP, "node-2", "store")
    expect(page).to_have_title("Degraded · Expunge")
    page.evaluate("() => delete document.hidden")
    for service in ("store on node-2", "ledger on node-2"):
        expect(page.locator("#warnings")).to_contain_text(service)
    cluster.signal_processes(signal.SIGSTOP, role="controller")
    expect(page.locator("#state")).to_have_text("No leader")
    expect(page.locator("#warnings")).to_contain_text("Predictions fail too, unless")
    expect(page.locator("#warnings")).to_contain_text("The values below are from")
    cluster.signal_processes(signal.SIGSTOP, "node-0", "gateway")
    expect(page.locator("#state")).to_have_text("No gateway")
    cluster.signal_processes(signal.SIGCONT)
    expect(page.locator("#state")).to_have_text("Settled")


@pytest.mark.parametrize("shard_count", [16, 4096])
def test_grid_fits_the_window_and_keeps_a_shard_selected(start_cluster, page, shard_count):
    description = start_cluster(f"[ensemble]\nshard_count = {shard_count}", node_count=1).read_description()
    page.goto(description.gateway_urls[0])
    sign_in(page, description.monitor_token)
    cells = page.locator("#shards div")
    expect(cells).to_have_count(shard_count)
    # The notice of a new leader would move the grid down.
    expect(page.locator("#state")).to_have_text("Empty")
    expect(page.locator("#warnings")).not_to_contain_text("has just become the leader")
    box = cells.last.bounding_box()
    assert min(box["width"], box["height"]) >= 4
    assert box["x"] + box["width"] <= 1280
    assert box["y"] + box["height"] <= 720
    cells.last.hover()
    page.locator("#shards").press("ArrowLeft")
    expect(page.locator("#shard-details")).to_contain_text(f"Shard {shard_count - 2}: empty")
    page.get_by_label("Find shard").fill(str(shard_count))
    expect(page.locator("#shard-details")).to_have_text(f"Enter a shard index from 0 to {shard_count - 1}.")
    assert "#" not in page.url
    page.get_by_label("Find shard").fill("11")
    cells.first.hover()
    expect(page.locator("#shard-details")).to_contain_text(
        "Shard 11: empty. It does not vote because it has no records"
    )
    page.reload()
    expect(page.locator("#shards .selected")).to_have_attribute("data-index", "11")
    cells.nth(5).click()
    cells.first.hover()
    expect(page.locator("#shard-details")).to_contain_text("Shard 5:")


@pytest.fixture
def cluster(start_cluster, page):
    """A settled cluster, whose page is open."""
    cluster = start_cluster(create_config(), node_count=1)
    description = cluster.read_description()
    with cluster.create_client() as client:
        client.ingest(create_records())
    page.goto(description.gateway_urls[0])
    sign_in(page, description.monitor_token)
    expect(page.locator("#state")).to_have_text("Settled")
    return cluster


def test_page_shows_a_frozen_gateway_while_the_user_switches_tabs(cluster, page):
    page.evaluate("() => { setInterval(() => document.dispatchEvent(new Event('visibilitychange')), 1000); }")
    cluster.signal_processes(signal.SIGSTOP, "node-0", "gateway")
    try:
        expect(page.locator("#state")).to_have_text("No gateway")
    finally:
        cluster.signal_processes(signal.SIGCONT)
    expect(page.locator("#state")).to_have_text("Settled")


def test_page_keeps_the_floor_before_a_promotion_and_fits_a_phone(cluster, page):
    name = "candidate_with_16_shards_and_another_seed"
    page.set_viewport_size({"width": 360, "height": 720})
    expect(page.locator("#voter-chart")).to_contain_text("floor 3")
    with cluster.create_client() as client:
        client.create_ensemble(name, {"ensemble": {"shard_count": 16}})
        client.wait_until_built(name)
        client.promote_ensemble(name)
    expect(page.locator("#voters")).to_have_text("16 of 16")
    expect(page.locator("#voter-chart")).to_contain_text("floor 12")
    # The axis reaches 16, over 90 pixels.
    assert page.evaluate("document.querySelector('#voter-chart .limit').getBBox().height") >= 90 * (12 - 3) // 16
    for table in page.locator("table").all():
        assert table.evaluate("table => table.parentElement.scrollWidth <= table.parentElement.clientWidth")
    assert page.evaluate("document.documentElement.scrollWidth") == 360


def test_page_shows_the_batches_of_a_first_import(start_cluster, page):
    cluster = start_cluster(create_config())
    description = cluster.read_description()
    page.goto(description.gateway_urls[0])
    sign_in(page, description.monitor_token)
    records = create_records()
    cluster.signal_processes(signal.SIGSTOP, role="trainer")
    # The SDK would duplicate a slow request, and so create a second batch.
    body = msgspec.to_builtins({"records": records})
    assert send_request(description.gateway_urls[0], "POST", "/v1/records", description.token, body).status == 200
    expect(page.locator("#summary")).to_contain_text("0 records, and 1 batch(es) that await training")
    expect(page.locator("#warnings")).to_contain_text("No shard has been trained yet")
    cluster.signal_processes(signal.SIGCONT)
    expect(page.locator("#summary")).to_contain_text(f"{len(records):,} records · leader")


def test_page_attributes_the_batches_of_a_build_to_it(cluster, page):
    def add_batches(route):
        route.fulfill(json=route.fetch().json() | {"unfolded_batches": 16})

    with cluster.create_client() as client:
        client.create_ensemble("candidate", {"ensemble": {"seed": 1}})
    # The copies of so few records are trained within one poll of the page.
    page.route("**/v1/status?*", add_batches)
    expect(page.locator("#summary")).to_contain_text("16 batch(es) that await training in another ensemble")
    expect(page.locator("#state")).to_have_text("Settled")
    page.unroute_all(behavior="ignoreErrors")
