import asyncio
import sqlite3
import subprocess
import sys
import textwrap
import threading
from concurrent.futures import CancelledError
from contextlib import closing

import pytest

from expunge import AsyncClient, Client
from expunge.errors import InvalidInputError
from tests.support.fake_cluster import TOKEN, FakeCluster, create_reply

SERVER_COUNT = 2


async def run_script(script: str, *arguments: str) -> subprocess.CompletedProcess[str]:
    command = [sys.executable, "-c", textwrap.dedent(script), *arguments]
    return await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True, timeout=60)


def test_both_clients_have_the_same_public_methods() -> None:
    sync_names, async_names = ({name for name in dir(type_) if name[0] != "_"} for type_ in (Client, AsyncClient))
    assert sync_names == async_names


async def test_threads_share_one_client(cluster: FakeCluster) -> None:
    def use_client(client: Client) -> None:
        thread = threading.current_thread()
        records = ({"user_id": "u", "text": "a", "label": 0} for _ in range(3) if threading.current_thread() is thread)
        assert client.ingest(records).accepted == 3
        assert client.erase(user_ids=["u1"]).wait_until("purged").state == "purged"
        assert [client.predict(["a"]).version for _ in range(20)] == [43] * 20

    with Client(",".join(cluster.get_gateway_urls()), token=TOKEN) as client:
        await asyncio.gather(*(asyncio.to_thread(use_client, client) for _ in range(4)))


async def test_user_ids_are_iterated_on_the_calling_thread(cluster: FakeCluster) -> None:
    def count_matches(client: Client) -> list[int]:
        # SQLite refuses a cursor on any thread but the one that created it.
        with closing(sqlite3.connect(":memory:")) as database:
            preview = client.preview_erasure(row[0] for row in database.execute("SELECT 'u1'"))
            results = client.get_erasure_results("e1", (row[0] for row in database.execute("SELECT 'u1'")))
        return preview.matched_records + results.matched_records

    gateway = cluster.gateways[0]
    body = {"matched_records": [7], "is_already_erased": [False], "total_matched_records": 7}
    gateway.replies = [create_reply(body), create_reply(body)]
    with Client(gateway.url, TOKEN) as client:
        assert await asyncio.to_thread(count_matches, client) == [7, 7]
    assert [request.decode_body() for request in gateway.requests if request.body] == [
        {"user_ids": ["u1"], "verbatim_ids": False}
    ] * 2


async def test_close_cancels_running_calls_and_refuses_new_ones(cluster: FakeCluster) -> None:
    def get_status_until_cancelled(client: Client) -> None:
        with pytest.raises(CancelledError):
            client.get_status()

    gateway = cluster.gateways[0]
    gateway.is_frozen = True
    client = Client(gateway.url, TOKEN)
    call = asyncio.create_task(asyncio.to_thread(get_status_until_cancelled, client))
    while not gateway.requests:
        await asyncio.sleep(0.01)
    client.close()
    await call
    with pytest.raises(InvalidInputError, match="closed"):
        client.get_status()


async def test_unclosed_client_works_across_a_fork_and_exits_silently(cluster: FakeCluster) -> None:
    script = """
        import gc, os, sys
        from expunge import Client
        client = Client(sys.argv[1], sys.argv[2])
        client.erase(["u1"])
        client.predict(["a"])
        if os.fork() == 0:
            print(client.predict(["a"]).version)
            gc.collect()
            sys.exit()
        os.wait()
        print(client.predict(["a"]).version, {"numpy", "numba", "pyarrow"} & set(sys.modules))
    """
    result = await run_script(script, cluster.gateways[0].url, TOKEN)
    assert (result.stdout, result.stderr) == ("43\n43 set()\n", "")


async def test_version_of_an_erasure_does_not_replace_the_first_sync_after_a_fork(cluster: FakeCluster) -> None:
    script = """
        import os, sys
        from expunge import Client
        client = Client(sys.argv[1], sys.argv[2], predictor_urls=sys.argv[3])
        client.erase(["u1"])
        if os.fork() == 0:
            client.get_erasure("e1", wait="queued")  # Starts the thread of the child. The reply has no version.
            print(client.min_version, client.predict(["a"]).version)
            sys.exit()
        os.wait()
    """
    result = await run_script(script, cluster.gateways[0].url, TOKEN, cluster.predictors[0].url)
    assert (result.stdout, result.stderr) == ("43 43\n", "")
    assert [request.headers.get("Expunge-Min-Version") for request in cluster.list_requests("/v1/predict")] == [None]


async def test_importing_the_package_does_not_load_the_sdk() -> None:
    result = await run_script("import sys, expunge; print('aiohttp' in sys.modules)")
    assert result.stdout == "False\n"
