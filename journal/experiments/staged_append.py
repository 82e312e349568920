"""Times, on three real ledger nodes with TLS, the staging of a wave, its append, and the first job's selection.

The entries are on no committed chain. Run it from the repository's root.
"""

import asyncio
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import uvloop

sys.path.insert(0, ".")

from expunge.config import TlsConfig
from expunge.data.tombstones.packing import unpack_tombstones
from expunge.formats import LedgerEntry, LedgerErasure
from expunge.storage.ledger.client import Ledger
from expunge.storage.ledger.protocol import SelectTombstones, StageUserList
from expunge.transport.rpc import RpcPool
from tests.support.machines import MachineCluster

COMMIT_SECONDS = 0.1


async def time_call(call):
    start_time = time.monotonic()
    return await call, round(1000 * (time.monotonic() - start_time))


async def time_wave(create_ledger, leader, sequence, variant):
    generator, figures = np.random.default_rng(sequence), {}
    shard_lists = generator.integers(4096, size=(10, 50_000)).astype("<u2")
    lists = [StageUserList(generator.bytes(16).hex(), item.tobytes(), generator.bytes(800_000)) for item in shard_lists]
    if variant != "plain":
        gateways = [create_ledger() for _ in lists]
        if variant == "staged":
            await asyncio.gather(*(gateway.prepare_staging() for gateway in gateways))
        _, figures["staging"] = await time_call(asyncio.gather(*map(Ledger.stage_user_list, gateways, lists)))
    erasures = [
        LedgerErasure(item.erasure_id, 0.0, unpack_tombstones(item.user_hashes), item.shard_indexes) for item in lists
    ]
    entry = LedgerEntry(1 if variant == "plain" else 2, sequence, bytes(32), 1, b"", erasures)
    head, figures["append"] = await time_call(leader.append_entry(entry))
    await asyncio.sleep(COMMIT_SECONDS)
    _, figures["first_selection"] = await time_call(leader.select_tombstones(SelectTombstones(sequence - 1, head, 0)))
    print(variant, figures)


async def time_waves(cluster):
    directory = cluster.ca_file.parent
    tls = TlsConfig(str(directory / "certificate.pem"), str(directory / "key.pem"), str(cluster.ca_file))

    def create_ledger():
        return Ledger(RpcPool(cluster.secrets.internal_token, tls), list(cluster.nodes.values()))

    leader = create_ledger()
    await asyncio.gather(leader.open_connections(), leader.prepare_staging())
    for index, variant in enumerate(["plain", "staged without connections", "staged"] * 3):
        await time_wave(create_ledger, leader, 1000 * (index + 1), variant)
        await asyncio.sleep(11)  # The next write then checkpoints SQLite, as it would between two waves.
        await leader.append_entry(LedgerEntry(1, 1000 * (index + 1) + 1, bytes(32), 1, b"", []))


with tempfile.TemporaryDirectory() as directory, MachineCluster(Path(directory)) as cluster:
    cluster.start_nodes()
    with cluster.create_client() as client:
        client.wait_until_settled(60)
    uvloop.run(time_waves(cluster))
