"""What clients with scoped tokens are told, and how many erasures they submit at once."""

import asyncio
import contextlib
import threading
from datetime import UTC, datetime

from expunge import AsyncClient
from expunge.client.gateways import MAX_CONCURRENT_CALLS
from tests.support.commands import run_expunge
from tests.support.garage import format_s3_config
from tests.support.system import create_config
from tests.support.unchecked_ids import create_unchecked_config, store_unchecked_users
from tests.support.waiting import WAIT_SECONDS

# With one search timeout for each MAX_CONCURRENT_CALLS erasures, the submission takes 60 s.
ERASURE_COUNT = 12 * MAX_CONCURRENT_CALLS
SUBMISSION_TIMEOUT_SECONDS = 25
# Beside a number with a +, the erasure of each needs a search.
USER_IDS = range(10**10, 10**10 + ERASURE_COUNT)


def create_user_records(user_ids):
    record = {"record_id": "r1", "text": "hello", "label": 0, "created_at": datetime.now(UTC)}
    return [record | {"user_id": user_id} for user_id in user_ids]


def create_environment(description, token):
    return {"EXPUNGE_GATEWAY_URLS": description.gateway_urls[0], "EXPUNGE_TOKEN": token}


async def test_slow_id_search_does_not_keep_other_erasures_in_the_client(start_cluster, mock_s3):
    cluster = start_cluster(create_config(extra=format_s3_config(mock_s3.config)), 1)
    description = cluster.read_description()
    reads_resumed = threading.Event()

    def stall_read(request):
        if request.command == "GET" and not request.query:
            reads_resumed.wait(WAIT_SECONDS)

    async with AsyncClient(description.gateway_urls, description.token) as client:
        await client.ingest(create_user_records([*USER_IDS, "+15035550143"]))
        await client.wait_until_settled(WAIT_SECONDS)
        mock_s3.intercept_request = stall_read
        calls = asyncio.gather(*(client.erase([user_id], wait="queued") for user_id in USER_IDS))
        erasure_count = 0
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(SUBMISSION_TIMEOUT_SECONDS):
                while (erasure_count := (await client.get_erasure_report()).erasure_count) < ERASURE_COUNT:
                    await asyncio.sleep(0.5)
        has_pending_search = not calls.done()
        reads_resumed.set()
        await calls
    assert (erasure_count, has_pending_search) == (ERASURE_COUNT, True)


def test_import_with_wait_and_ingest_token_succeeds_or_stores_nothing(start_cluster, tmp_path):
    cluster = start_cluster(create_config(), node_count=1)
    description, path = cluster.read_description(), tmp_path / "records.csv"
    path.write_text("user_id,text,label\nu1,hello,0\nu2,free money,1\n")
    result = run_expunge(
        "import", path, "--wait", environment=create_environment(description, description.ingest_token)
    )
    with cluster.create_client() as client:
        assert result.returncode == 0 or client.preview_erasure(["u1"]).total_matched_records == 0, result.stderr


def test_user_export_reports_records_under_a_damaged_spelling(start_cluster, tmp_path):
    cluster = start_cluster(create_unchecked_config(), node_count=1)
    store_unchecked_users(cluster, "7", "7.0")
    description = cluster.read_description()
    environment = create_environment(description, description.export_token)
    result = run_expunge("export", "--user-id", "7", "--output", tmp_path / "records.json", environment=environment)
    assert result.returncode != 0 or "damaged" in result.stdout + result.stderr
    for user_id in ("7", "7.0"):
        arguments = ["--user-id", user_id, "--verbatim-ids", "--output", tmp_path / "records.json"]
        assert "Wrote 1 records" in run_expunge("export", *arguments, environment=environment).stdout
