"""With this directory on PYTHONPATH, `benchmarks/fleet.py` models separate machines, and the leader logs a wave's end.

The leader's replies and its writes to etcd share one link. A write to etcd takes a round trip more, and a call to the
archive that of a bucket. The events go to $TAIL_TRACE.
"""

import asyncio
import functools
import os
import sys
import time

LINK_BYTES_PER_SECOND = 60e6
ETCD_WRITE_SECONDS = 0.005
ARCHIVE_CALL_SECONDS = 0.015
MIN_LINKED_BYTES = 4000


def trace_leader():
    import msgspec

    from expunge.control.leader.term import Leader
    from expunge.control.scheduling.publication import ModelPublisher
    from expunge.control.versions.activation import VersionActivator
    from expunge.services.controller.archive_client import ArchiveSession
    from expunge.services.controller.leadership import Leadership
    from expunge.storage.metadata.commit_log import CommitLog

    trace_file = open(os.environ["TAIL_TRACE"], "a", buffering=1)  # noqa: SIM115
    link_idle_time = 0.0

    def write_event(*fields):
        print(f"{time.monotonic():.3f}", *fields, file=trace_file)

    def reserve_link(byte_count):
        nonlocal link_idle_time
        link_idle_time = max(link_idle_time, time.monotonic()) + byte_count / LINK_BYTES_PER_SECOND
        return link_idle_time - time.monotonic()

    def replace_method(owner, name):
        return lambda function: setattr(owner, name, functools.partialmethod(function, getattr(owner, name)))

    @replace_method(Leadership, "_send_reply")
    def send_reply(leadership, original, reply):
        result = None if isinstance(reply.result, Exception) else leadership._encoder.prepare_reply(reply.result)
        if isinstance(result, msgspec.Raw) and len(result) >= MIN_LINKED_BYTES:
            asyncio.get_running_loop().call_later(reserve_link(len(result)), original, leadership, reply)
        else:
            original(leadership, reply)

    @replace_method(CommitLog, "_write")
    async def write_transaction(log, original, writes, *arguments, **options):
        byte_count = 2 * sum(len(value or b"") for value in writes.values())
        await asyncio.sleep(ETCD_WRITE_SECONDS + (reserve_link(byte_count) if byte_count >= MIN_LINKED_BYTES else 0))
        await original(log, writes, *arguments, **options)

    @replace_method(CommitLog, "commit")
    async def commit_changes(log, original, changes):
        start_time = time.monotonic()
        await original(log, changes)
        sizes = [sum(len(key) + len(value or b"") for key, value in item.items()) for item in vars(changes).values()]
        write_event("commit", f"ms={1000 * (time.monotonic() - start_time):.0f}", len(changes.state), sizes)

    @replace_method(ArchiveSession, "execute_command")
    async def execute_command(session, original, command):
        start_time = time.monotonic()
        result_count = sum(len(details.results) for details in getattr(command, "erasures", ()))
        await asyncio.sleep(ARCHIVE_CALL_SECONDS + (reserve_link(200 * result_count) if result_count > 20 else 0))
        event = await original(session, command)
        write_event(type(command).__name__, f"ms={1000 * (time.monotonic() - start_time):.0f}", result_count)
        return event

    @replace_method(Leader, "_start_iteration")
    def start_iteration(leader, original, *arguments, **options):
        start_time, machine = time.thread_time(), leader.machine
        original(leader, *arguments, **options)
        unfinished_count = len(machine.dispatcher.conditions.wave_shards) - machine.trainers.attempts.count_results()
        erasure_count = machine.erasures.wave.unretrained_erasure_count
        write_event(
            "iteration", f"ms={1000 * (time.thread_time() - start_time):.0f} {unfinished_count=} {erasure_count=}"
        )

    @replace_method(ModelPublisher, "_announce_group")
    def announce_group(publisher, original, attempts, now):
        write_event("announce", len(attempts))
        original(publisher, attempts, now)

    @replace_method(VersionActivator, "_activate_version")
    def activate_version(activator, original, snapshot, now):
        write_event("activate", snapshot.version, activator.committed_version)
        original(activator, snapshot, now)


if "TAIL_TRACE" in os.environ and any(
    item.startswith("expunge") or item.endswith("/expunge") for item in sys.orig_argv
):
    trace_leader()
