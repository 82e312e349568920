"""Faults of workers. Each lasts until a new erasure is purged, which proves that no purge waits for a worker."""

import asyncio
from collections.abc import AsyncIterator, Callable
from contextlib import AbstractAsyncContextManager, asynccontextmanager
from functools import partial

from faults.cluster import Cluster, Worker
from faults.injection import FaultKind, FaultMissedError, Target, freeze_processes, isolate_from_peers

WorkerFault = Callable[[Cluster, Worker], AbstractAsyncContextManager[None]]


@asynccontextmanager
async def _kill_worker(cluster: Cluster, worker: Worker) -> AsyncIterator[None]:
    await worker.kill()
    yield  # `Cluster.wait_until_ready` starts it again.


def _freeze_worker(cluster: Cluster, worker: Worker) -> AbstractAsyncContextManager[None]:
    return freeze_processes(worker.list_processes())


@asynccontextmanager
async def inject_worker_fault(fault: WorkerFault, target: Target) -> AsyncIterator[str]:
    workers = [worker for worker in target.cluster.workers if not worker.fault_lock.locked()]
    if not workers:
        raise FaultMissedError
    worker = target.generator.choice(workers)
    async with worker.fault_lock, fault(target.cluster, worker), asyncio.TaskGroup() as tasks:
        tasks.create_task(target.workload.wait_for(f"a purge without {worker.name}", target.workload.purge_user()))
        yield worker.name


_define_kind = partial(FaultKind, reports_impairment=True)

WORKER_KINDS = {
    "kill_worker": _define_kind(partial(inject_worker_fault, _kill_worker), 10, (0, 2)),
    "freeze_worker": _define_kind(partial(inject_worker_fault, _freeze_worker), 10),
    "isolate_worker": _define_kind(partial(inject_worker_fault, isolate_from_peers), 10, needs_namespaces=True),
}
