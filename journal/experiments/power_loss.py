"""The client of a power-loss trial on an empty cluster: `power_loss.py CONFIG`, until SIGTERM.

It erases users and predicts without a pause, and prints the Unix times of each gap in predictions and acknowledgments.
At the end it checks every acknowledged erasure against the versions served since, the ledger and the exported records.
"""

import asyncio
import contextlib
import io
import itertools
import signal
import sys
import time
from pathlib import Path

import pyarrow as pa

from expunge import AsyncClient
from expunge.cluster.credentials import read_secrets
from expunge.cluster.deployment import load_cluster_config
from expunge.errors import UnavailableError

USER_COUNT = 30_000
MIN_GAP_SECONDS = 2


async def run_trial(config_path: Path) -> None:
    config = load_cluster_config(config_path)
    urls, token = config.cluster.list_urls("gateway"), read_secrets(Path(config.cluster.secrets_file)).token
    stop = asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, stop.set)
    user_indexes, erasure_ids, sent_ids = itertools.count(), {}, set()
    min_version = prediction_count = stale_count = 0

    async def erase_user(client: AsyncClient) -> None:
        nonlocal min_version
        sent_ids.add(user_id := f"user-{next(user_indexes)}")
        info = await client.erase([user_id])
        erasure_ids[user_id], min_version = info.id, max(min_version, info.first_clean_version)

    async def predict_text(client: AsyncClient) -> None:
        nonlocal min_version, prediction_count, stale_count
        expected_version = min_version
        version = (await client.predict(["word1"])).version
        prediction_count, stale_count = prediction_count + 1, stale_count + (version < expected_version)
        min_version = max(min_version, version)

    async def repeat_call(call) -> None:
        async with AsyncClient(urls, token, timeout_seconds=2) as client:
            success_time = time.time()
            while not stop.is_set():
                with contextlib.suppress(UnavailableError):
                    await call(client)
                    if time.time() - success_time > MIN_GAP_SECONDS:
                        print(f"{call.__name__}: gap from {success_time:.2f} to {time.time():.2f}", flush=True)
                    success_time = time.time()
                await asyncio.sleep(0.05)

    async with AsyncClient(urls, token, timeout_seconds=180) as client:
        if (await client.get_status()).record_count:
            sys.exit("the cluster has records")
        await client.ingest(
            {"user_id": f"user-{index}", "text": f"word{index % 1000} word{index % 7}", "label": index % 2}
            for index in range(USER_COUNT)
        )
        print("members:", (await client.wait_until_settled()).quorum.members, flush=True)
        await asyncio.gather(repeat_call(erase_user), repeat_call(predict_text))

        await client.wait_until_settled()
        states = [(await client.get_erasure(erasure_id)).state for erasure_id in erasure_ids.values()]
        stored_ids, audits = set(), []
        for shard_index in range(config.ensemble.shard_count):
            await client.export_shard(shard_index, output := io.BytesIO())
            stored_ids.update(pa.ipc.open_stream(output.getvalue()).read_all()["user_id"].to_pylist())
            audits.append((await client.audit_shard(shard_index)).is_match)
    violation_counts = {
        "stale predictions": stale_count,
        "erasures queued again": states.count("queued"),
        "erased users stored": len(stored_ids & erasure_ids.keys()),
        "retained users lost": USER_COUNT - len(stored_ids | sent_ids),
        "failed audits": audits.count(False),
    }
    print(f"{len(erasure_ids)} acknowledged erasures, {prediction_count} predictions: {violation_counts}")
    sys.exit(any(violation_counts.values()))


if __name__ == "__main__":
    asyncio.run(run_trial(Path(sys.argv[1])))
