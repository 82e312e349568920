"""A disk is rolled back while the only other node with its newest writes is down.

See journal/decisions/fault-harness-findings.md.

Run from the repository's root: `python -m journal.experiments.rollback_during_outage`.
"""

import asyncio
import logging
from contextlib import asynccontextmanager

from faults import injection
from faults.__main__ import run_campaign


@asynccontextmanager
async def roll_back_during_outage(target):
    cluster = target.cluster
    rolled_back_node, stopped_node, lagging_node = cluster.nodes
    async with injection.isolate_node(target._replace(node=lagging_node)):
        await asyncio.sleep(5)
        async with injection._freeze_processes(rolled_back_node.list_processes()):
            await injection._copy_tree(rolled_back_node.disk_directory, rolled_back_node.snapshot_directory)
        await asyncio.sleep(8)
        await asyncio.gather(rolled_back_node.kill(), stopped_node.kill())
    rolled_back_node.wipe_disk()
    await injection._copy_tree(rolled_back_node.snapshot_directory, rolled_back_node.disk_directory)
    cluster.start_nodes([rolled_back_node])
    yield ""
    cluster.start_nodes([stopped_node])


logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
injection.FAULT_KINDS["scenario"] = injection.FaultKind(roll_back_during_outage, 1, (9, 9), True, True)
run_campaign(fault_count=1, kinds=("scenario",))
