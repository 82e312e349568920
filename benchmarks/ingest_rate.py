"""Measure the records that a gateway core ingests in small requests, and the batches that those requests create.

Each connection sends its next request when it has a reply. The exit status is 1 if the settled cluster has another
number of records than it has confirmed.
"""

import asyncio
import itertools
import sys
import time
from pathlib import Path
from typing import Any

import aiohttp
import msgspec
import uvloop

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

from benchmarks.harness.clusters import Endpoints, open_loaded_cluster, wait_until_settled
from benchmarks.harness.load import summarize_seconds
from benchmarks.harness.output import print_progress, print_result
from benchmarks.harness.profiles import create_parser, create_profile
from benchmarks.harness.resources import CpuSampler
from benchmarks.harness.verification import check_record_count
from expunge.api import ARROW_CONTENT_TYPE, IngestResult
from expunge.data.records.arrow_records import encode_arrow_records
from expunge.files.synthetic import SyntheticData

CONTENT_TYPES = {"json": "application/json", "arrow": ARROW_CONTENT_TYPE}


def create_bodies(data: SyntheticData, case_index: int, body_format: str, row_count: int, count: int) -> list[bytes]:
    table = data.generate_live(row_count * count, case_index)
    parts = (table.slice(start, row_count) for start in range(0, table.num_rows, row_count))
    if body_format == "json":
        return [msgspec.json.encode({"records": part.to_pylist()}) for part in parts]
    return [bytes(encode_arrow_records(part)) for part in parts]


async def send_bodies(
    endpoints: Endpoints, bodies: list[bytes], content_type: str, connection_count: int
) -> dict[str, Any]:
    remaining_bodies, results, durations = iter(bodies), [], []

    async def use_connection(url: str) -> None:
        for body in remaining_bodies:
            start_time = time.monotonic()
            async with session.post(f"{url}/v1/records", data=body, raise_for_status=True) as response:
                results.append(msgspec.json.decode(await response.read(), type=IngestResult))
            durations.append(time.monotonic() - start_time)

    headers = {"Authorization": f"Bearer {endpoints.token}", "Content-Type": content_type}
    sampler = CpuSampler(endpoints.temporary_cluster)
    sampler.take_sample(start_time := time.monotonic_ns())
    async with aiohttp.ClientSession(headers=headers, connector=aiohttp.TCPConnector(limit=0)) as session:
        urls = itertools.islice(itertools.cycle(endpoints.gateway_urls), connection_count)
        await asyncio.gather(*map(use_connection, urls))
    sampler.take_sample(end_time := time.monotonic_ns())
    seconds, record_count = (end_time - start_time) / 1e9, sum(result.accepted for result in results)
    gateway_seconds = sampler.compute_cpu_seconds(start_time, end_time)["gateway"]
    return {
        "record_count": record_count,
        "records_per_second": round(record_count / seconds),
        "records_per_gateway_core_second": round(record_count / gateway_seconds),
        "batches_per_second": round(len({result.batch_number for result in results}) / seconds, 1),
        "requests": summarize_seconds(durations),
    }


def main() -> int:
    parser = create_parser(__doc__, ("seed", "shards", "nodes", "slots_per_node", "model"))
    parser.add_argument(
        "--cases",
        nargs="+",
        default=["arrow:100:3000:64", "json:100:3000:64", "json:10:10000:64", "arrow:100:200:1"],
        help="FORMAT:RECORDS_PER_REQUEST:REQUEST_COUNT:CONNECTION_COUNT, where FORMAT is json or arrow",
    )
    arguments = parser.parse_args()
    profile = create_profile(arguments)
    data, cases = SyntheticData(profile.scale, profile.seed), {}
    with open_loaded_cluster(profile, data.iterate_chunks()) as (endpoints, imported):
        if endpoints.temporary_cluster is None:
            parser.error("the CPU times need a temporary cluster; unset EXPUNGE_GATEWAY_URLS")
        for index, case in enumerate(arguments.cases):
            body_format, *counts = case.split(":")
            row_count, request_count, connection_count = map(int, counts)
            bodies = create_bodies(data, index, body_format, row_count, request_count)
            cases[case] = uvloop.run(send_bodies(endpoints, bodies, CONTENT_TYPES[body_format], connection_count))
            print_progress(f"{case}: {cases[case]}")
        wait_until_settled(endpoints, profile.timeout_seconds)
        with endpoints.create_client() as client:
            expected_count = imported.record_count + sum(case["record_count"] for case in cases.values())
            violations = check_record_count(client.get_status().record_count, expected_count)
    print_result({"cases": cases, "violations": violations}, arguments.json)
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
