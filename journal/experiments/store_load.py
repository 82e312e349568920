"""Loads three real store processes as an import and a wave do, and times ledger appends meanwhile.

Usage: python journal/experiments/store_load.py [wave|files]. It needs about 10 GB in the temporary directory.
"""

import asyncio
import contextlib
import multiprocessing
import os
import statistics
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor

import msgspec
import psutil
import uvloop

from expunge import formats, protocol
from expunge.cluster.credentials import generate_secrets
from expunge.cluster.ports import reserve_ports
from expunge.config import ClusterConfig, Config, NodeConfig, ProcessSettings
from expunge.data.objects.shard_manifest import CheckpointEntry, ShardManifest
from expunge.services.identity import create_identity
from expunge.services.store.concurrency import run_for_each
from expunge.storage.ledger.client import Ledger
from expunge.storage.objects.backends import open_object_store
from expunge.storage.objects.protocol import ConfirmCopies
from expunge.transport.rpc import RpcPool, RpcServer

CLIENT_COUNT = 16


def run_client(settings, items, size, is_durable):
    """Write the keys in `items`, or read them if they are references."""

    async def transfer_all():
        pool = RpcPool(settings.secrets.internal_token, None)
        objects, data, results = open_object_store(settings, pool), b"x" * size, []

        async def transfer(item):
            if isinstance(item, str):
                results.append(await objects.put(item, data, is_durable=is_durable))
            else:
                await objects.get(item)

        await run_for_each(transfer, items, 4)
        await objects.close()
        await pool.close()
        return results

    return uvloop.run(transfer_all())


class Experiment:
    def __init__(self, all_settings, executor):
        self.all_settings, self.executor = all_settings, executor
        self.nodes = [settings.node for settings in all_settings]
        self.view = protocol.SweepView(1, 1, 0, [], [], [], self.nodes)
        self.polls = {}
        self.pool = RpcPool(all_settings[0].secrets.internal_token, None)
        self.ledger = Ledger(self.pool, self.nodes)
        self.store_address = (self.nodes[0].host, self.nodes[0].get_port("store"))
        directory = os.path.dirname(all_settings[0].node_directory)
        self.probe_files = [os.open(f"{directory}/probe-{index}", os.O_CREAT | os.O_WRONLY) for index in range(2)]

    def sync_file(self, index, is_appending):
        """What the disk alone costs a ledger write."""
        os.lseek(self.probe_files[index], 0, os.SEEK_END if is_appending else os.SEEK_SET)
        os.write(self.probe_files[index], bytes(12288))
        os.fdatasync(self.probe_files[index])

    async def answer_poll(self, request):
        self.polls[request.node.name] = request
        for _ in range(100):
            if request.swept_round < self.view.round:
                break
            await asyncio.sleep(0.005)
        return self.view

    async def sweep(self, **changes):
        self.view = msgspec.structs.replace(self.view, round=self.view.round + 1, **changes)
        while sum(poll.swept_round == self.view.round for poll in self.polls.values()) < 3:
            await asyncio.sleep(0.001)

    async def wait_for_repair(self):
        await asyncio.sleep(2)
        while any(poll.missing_copy_count for poll in self.polls.values()):
            await asyncio.sleep(0.05)

    async def transfer(self, items, size=0, is_durable=True, client_count=CLIENT_COUNT):
        loop = asyncio.get_running_loop()
        calls = [
            loop.run_in_executor(
                self.executor, run_client, self.all_settings[index % 3], items[index::client_count], size, is_durable
            )
            for index in range(client_count)
        ]
        return [reference for references in await asyncio.gather(*calls) for reference in references]

    async def measure(self, name, work):
        processes = [child for child in psutil.Process().children() if "expunge.services.main" in child.cmdline()]
        start_cpu_seconds = sum(sum(process.cpu_times()[:2]) for process in processes)
        start_time, task = time.perf_counter(), asyncio.ensure_future(work)

        async def probe_latency(probe_name, probe):
            latencies = []
            while not task.done():
                call_time = time.perf_counter()
                await probe()
                latencies.append((time.perf_counter() - call_time) * 1000)
                await asyncio.sleep(0.01)
            return f"{probe_name} {statistics.median(latencies):5.1f}/{max(latencies):5.1f}"

        probes = asyncio.gather(
            probe_latency(
                "append", lambda: self.ledger.append_entry(formats.LedgerEntry(1, time.time_ns(), b"", 1, b"", []))
            ),
            probe_latency("fsync", lambda: asyncio.to_thread(self.sync_file, 0, is_appending=True)),
            probe_latency("in place", lambda: asyncio.to_thread(self.sync_file, 1, is_appending=False)),
            probe_latency("no disk", lambda: self.pool.call(*self.store_address, ConfirmCopies([]), 10)),
        )
        await task
        elapsed_seconds = time.perf_counter() - start_time
        cpu_seconds = sum(sum(process.cpu_times()[:2]) for process in processes) - start_cpu_seconds
        print(
            f"{name:34} {elapsed_seconds:6.3f} s, stores' CPU {cpu_seconds:5.2f} s,",
            f"RSS {max(process.memory_info().rss for process in processes) >> 20} MiB; p50/max ms:",
            *await probes,
            flush=True,
        )
        return task.result()

    async def run_wave(self):
        await self.measure("idle", asyncio.sleep(1))
        batch_keys = [f"batches/1-{index}" for index in range(12)]
        await self.measure("write 12 x 100 MB, durable", self.transfer(batch_keys, 100_000_000, client_count=3))
        await self.measure("sweep them", self.sweep(last_attempt_id=1))
        segment_keys = [f"shard-{index % 128}/2-{index}" for index in range(1250)]
        segments = await self.measure("write 1,250 x 600 KB, durable", self.transfer(segment_keys, 600_000))
        await self.measure("read 5,000 x 600 KB", self.transfer(segments * 4))
        checkpoint_keys = [f"shard-{index % 128}/3-{index}" for index in range(4600)]
        await self.measure("write 4,600 x 500 KB, recomputable", self.transfer(checkpoint_keys, 500_000, False))
        await self.measure("sweep them", self.sweep(last_attempt_id=3))
        statuses = [formats.ErasureStatus(os.urandom(16).hex(), 1, 1, time.time()) for _ in range(50_000)]
        erasures = [formats.ErasureDetails(status, []) for status in statuses]
        await self.measure("store 50,000 finished erasures", self.ledger.put_erasures(erasures))

    async def run_files(self):
        keys = [f"shard-{index % 1024}/1-{index}" for index in range(81_920)]
        references = await self.measure("write 81,920 x 1 KB, durable", self.transfer(keys, 1000))
        manifests = [ShardManifest(2, index, 0, [], [], []) for index in range(1024)]
        for reference in references:
            shard_index = int(reference.key.partition("/")[0].removeprefix("shard-"))
            manifests[shard_index].checkpoints.append(CheckpointEntry(b"", reference, True))
        objects, shards = open_object_store(self.all_settings[0], self.pool), []
        for index, manifest in enumerate(manifests):
            reference = await objects.put(f"shard-{index}/1-manifest", msgspec.msgpack.encode(manifest))
            shards.append(protocol.ShardReferences(index, reference, None))
        await self.measure("first sweep of 1,024 shards", self.sweep(last_attempt_id=1, shards=shards))
        await self.wait_for_repair()
        await self.measure("idle", asyncio.sleep(3))
        for count in (1, 2, 3):
            await self.measure("sweep with one shard changed", self.sweep(shards=shards[count:]))


async def run_experiment(mode, stack):
    directory, base_port = stack.enter_context(tempfile.TemporaryDirectory()), reserve_ports(3, stack)
    nodes = tuple(NodeConfig(f"node-{index}", base_port=base_port + 50 * index) for index in range(3))
    shared = {"role": "store", "config": Config(cluster=ClusterConfig(nodes=nodes)), "secrets": generate_secrets()}
    all_settings = [ProcessSettings(node=node, node_directory=f"{directory}/{node.name}", **shared) for node in nodes]
    ledger_settings = [msgspec.structs.replace(settings, process_index=1) for settings in all_settings]
    executor = stack.enter_context(ProcessPoolExecutor(CLIENT_COUNT, multiprocessing.get_context("spawn")))
    experiment = Experiment(all_settings, executor)
    identity = create_identity(all_settings[0])
    handlers = {protocol.PollSweep: experiment.answer_poll, protocol.ProbeLeader: lambda _: asyncio.sleep(0, identity)}
    server = RpcServer(shared["secrets"].internal_token, None, handlers)
    await server.start(nodes[0].host, nodes[0].get_port("controller"))
    for settings in all_settings + ledger_settings:
        command, environment = [sys.executable, "-m", "expunge.services.main"], {"EXPUNGE_LOG_LEVEL": "warning"}
        process = stack.enter_context(subprocess.Popen(command, stdin=subprocess.PIPE, env=os.environ | environment))
        process.stdin.write(msgspec.json.encode(settings) + b"\n")
        process.stdin.flush()
    await experiment.sweep()
    await experiment.transfer([])
    await asyncio.sleep(1)  # The ledger nodes catch up.
    await (experiment.run_wave() if mode == "wave" else experiment.run_files())
    await experiment.pool.close()
    await server.close()


if __name__ == "__main__":
    with contextlib.ExitStack() as resources:
        uvloop.run(run_experiment(sys.argv[1], resources))
