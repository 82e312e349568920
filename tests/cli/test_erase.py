import asyncio
import io
import json
import subprocess
from collections.abc import AsyncIterator
from pathlib import Path

import pytest

from expunge.cli.output import print_result
from tests.support.commands import run_expunge
from tests.support.fake_cluster import TOKEN, FakeCluster, create_error_reply, create_reply, run_fake_cluster


@pytest.fixture
async def cluster() -> AsyncIterator[FakeCluster]:
    async with run_fake_cluster(1) as cluster:
        yield cluster


async def run_erase(cluster: FakeCluster, *arguments: object, stdin: str = "") -> subprocess.CompletedProcess[str]:
    environment = {"EXPUNGE_GATEWAY_URLS": cluster.gateways[0].url, "EXPUNGE_TOKEN": TOKEN}
    return await asyncio.to_thread(run_expunge, "erase", *arguments, environment=environment, stdin=stdin)


def list_sent_ids(cluster: FakeCluster) -> list[list[str]]:
    return [request.decode_body()["user_ids"] for request in cluster.list_requests("/v1/erasures")]


async def test_ids_stay_as_typed(cluster: FakeCluster) -> None:
    user_ids = ["007", "1e3", "-5", "None", "[1]", "aB", "true", "@name", "9007199254740993"]
    result = await run_erase(cluster, "--verbatim-ids", *user_ids, "--", "--json", "--help")
    assert list_sent_ids(cluster) == [[*user_ids, "--json", "--help"]]
    assert "Ids that matched nothing: 1 of 11" in result.stdout


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
async def test_file_may_have_a_bom_and_crlf(cluster: FakeCluster, tmp_path: Path, encoding: str) -> None:
    path = tmp_path / "ids.txt"
    path.write_bytes("007\r\n\r\nzoë\u2028x\r\n007\r\n a ".encode(encoding))
    await run_erase(
        cluster, "--file", path, "--count", 4, "--verbatim-ids", "--encoding", encoding.removesuffix("-sig")
    )
    assert list_sent_ids(cluster) == [["007", "zoë\u2028x", " a "]]


async def test_all_chunks_are_submitted_before_any_is_awaited(cluster: FakeCluster) -> None:
    user_ids = [str(number) for number in range(10**7, 10**7 + 100_001)]
    result = await run_erase(cluster, "--file", "-", "--wait", "purged", "--json", stdin="\n".join(user_ids))
    assert list_sent_ids(cluster) == [user_ids[:100_000], user_ids[100_000:]]
    assert [request.path for request in cluster.gateways[0].requests[:4]] == ["/v1/id-checks"] * 2 + [
        "/v1/erasures"
    ] * 2
    output = json.loads(result.stdout)
    assert (output["state"], output["matched_records"], len(output["erasures"])) == ("purged", 14, 2)


async def test_record_ids_do_not_erase_the_user(cluster: FakeCluster) -> None:
    await run_erase(cluster, "u1", "--record-id", "01", "--record-id", "[2]")
    assert cluster.list_requests("/v1/erasures")[0].decode_body() == {
        "verbatim_ids": False,
        "user_ids": [],
        "records": [{"user_id": "u1", "record_id": "01"}, {"user_id": "u1", "record_id": "[2]"}],
    }


@pytest.mark.parametrize("content", [None, b"", b"\xe9", b"PAR1\0", b"Kunde\n1\n2\n", b"7\n1.2E+17\n"])
async def test_unusable_file_erases_nothing(cluster: FakeCluster, tmp_path: Path, content: bytes | None) -> None:
    path = tmp_path / "ids.txt"
    if content is not None:
        path.write_bytes(content)
    result = await run_erase(cluster, "--file", path)
    assert (result.returncode, result.stderr.count("rror:"), list_sent_ids(cluster)) == (1, 1, [])


@pytest.mark.parametrize("results_name", ["ids.txt", "ids.txt/results.csv"])
async def test_unusable_results_path_sends_nothing(cluster: FakeCluster, tmp_path: Path, results_name: str) -> None:
    path = tmp_path / "ids.txt"
    path.write_text("7\n")
    assert (await run_erase(cluster, "--file", path, "--results", tmp_path / results_name)).returncode == 1
    assert (cluster.gateways[0].requests, path.read_text()) == ([], "7\n")


async def test_counted_list_needs_no_preview(cluster: FakeCluster, tmp_path: Path) -> None:
    answer_request = cluster.gateways[0].handler

    async def refuse_previews(request):
        if request.path == "/v1/erasure-previews":
            return create_error_reply(503, "unavailable")
        if request.path.endswith("/results"):
            return create_reply({"matched_records": [7], "is_already_erased": [False], "total_matched_records": 7})
        return await answer_request(request)

    cluster.gateways[0].handler = refuse_previews
    arguments = ("--file", "-", "--results", tmp_path / "results.csv", "--timeout-seconds", 1)
    result = await run_erase(cluster, *arguments, stdin="Requests\nuser_id\nauth0|61\n")
    assert (result.returncode, list_sent_ids(cluster)) == (1, [])
    assert "no record can be read" in result.stderr
    result = await run_erase(cluster, *arguments, "--count", 1, stdin="Requests\nuser_id\nauth0|61\n")
    assert (result.returncode, list_sent_ids(cluster)) == (0, [["auth0|61"]])
    assert "auth0|61" in (tmp_path / "results.csv").read_text()


@pytest.mark.parametrize(("as_json", "expected"), [(False, b"zo\\xeb\n"), (True, '"zoë"\n'.encode())])
def test_result_is_printed_in_an_ascii_locale(monkeypatch, as_json, expected):
    monkeypatch.setattr("sys.stdout", stream := io.TextIOWrapper(io.BytesIO(), "ascii"))
    print_result("zoë", "zoë", as_json)
    assert stream.buffer.getvalue() == expected
