"""Records the leader's events for `run.py`, and limits the links and the ledgers' disks as a large cluster's are."""

import os
import sys

LINK_BYTES_PER_SECOND = 250e6
DISK_BYTES_PER_SECOND = 125 * 1024**2
MIN_DELAYED_BYTES = 64 * 1024


def install_hooks(directory):
    import asyncio
    import time

    import numpy as np

    from expunge.cluster import role_process
    from expunge.config import PORTS_PER_NODE
    from expunge.control.leader.term import Leader
    from expunge.control.nodes.attempt_index import AttemptIndex
    from expunge.services.ledger.database import LedgerDatabase
    from expunge.transport import rpc

    # By node, when its link has sent and received everything.
    free_times = np.memmap(f"{directory}/links", "f8", "r+").reshape(-1, 2)
    descriptor, state = os.open(f"{directory}/events", os.O_WRONLY | os.O_APPEND | os.O_CREAT), {}
    run_service, call, write_items = role_process.run_service, rpc._ClientConnection.call, LedgerDatabase.write_items
    handle_event, add_attempt = Leader.handle_event, AttemptIndex.add_attempt

    def record_event(name, value=0):
        os.write(descriptor, f"{time.monotonic()} {name} {value}\n".encode())

    def run_traced_service(settings, *arguments):
        state["base_port"] = min(node.get_port("gateway") for node in settings.config.cluster.nodes)
        state["node"], state["role"] = int(settings.node.name.rpartition("-")[2]), settings.role
        run_service(settings, *arguments)

    async def call_slowly(connection, label, body, *arguments):
        source, target = state["node"], (connection.route[1] - state["base_port"]) // PORTS_PER_NODE
        if (size := sum(map(len, body))) > MIN_DELAYED_BYTES and source != target:
            record_event(f"sent:{state['role']}", size)
            now, seconds = time.monotonic(), size / LINK_BYTES_PER_SECOND
            for link in ((source, 0), (target, 1)):
                free_times[link] = max(free_times[link], now) + seconds
            await asyncio.sleep(max(free_times[source, 0], free_times[target, 1]) - now)
        return await call(connection, label, body, *arguments)

    def write_slowly(database, items):
        write_items(database, items)
        if (size := sum(len(item.value) for item in items)) > MIN_DELAYED_BYTES:
            time.sleep(size / DISK_BYTES_PER_SECOND)

    def handle_traced_event(leader, event, clock):
        request = getattr(event, "request", event)
        if (name := type(request).__name__) == "SubmitErasures":
            record_event(name, sum(len(erasure.shard_indexes) for erasure in request.erasures) // 2)
        elif name == "EntryAppended":
            record_event(name)
        commands = handle_event(leader, event, clock)
        for command in commands:
            if type(command).__name__ == "AppendEntry":
                record_event("AppendEntry", sum(len(item.shard_indexes) for item in command.entry.erasures) // 2)
            elif type(command).__name__ == "AppendToArchive":
                record_event("AppendToArchive")
        if name == "ArchiveUpdated" and type(event.command).__name__ == "AppendToArchive":
            record_event("archived")
        if (seconds := time.monotonic() - clock.monotonic_time) > 0.02:
            record_event("slow_iteration", round(1000 * seconds))
        return commands

    def add_traced_attempt(index, shard, attempt):
        if shard.is_in_wave and attempt.job.kind == "train":
            record_event("job", attempt.job.snapshot.large_entry_sequence)
            state["is_reply_awaited"] = True
        add_attempt(index, shard, attempt)

    def finish_traced_iteration(leader, now):
        finish_iteration(leader, now)
        if state.pop("is_reply_awaited", False):
            record_event("committed")
            state.setdefault("unsent_sequence", leader.machine.header.large_entry_sequence)

    def send_traced_reply(connection, call_id, label, *arguments):
        send_reply(connection, call_id, label, *arguments)
        if label == "PollTrainers" and "unsent_sequence" in state:
            record_event("jobs_sent", state.pop("unsent_sequence"))

    send_reply, rpc._ServerConnection._send_reply = rpc._ServerConnection._send_reply, send_traced_reply
    finish_iteration, Leader._finish_iteration = Leader._finish_iteration, finish_traced_iteration
    role_process.run_service, rpc._ClientConnection.call = run_traced_service, call_slowly
    LedgerDatabase.write_items, Leader.handle_event = write_slowly, handle_traced_event
    AttemptIndex.add_attempt = add_traced_attempt


def disable_features(names):
    from expunge.services.gateway.erasures import ErasureService
    from expunge.storage.ledger.client import Ledger

    async def skip_staging(*_):
        pass

    if "announcements" in names:
        ErasureService.announce_list = lambda *_: None
    if "staging" in names and (write_large_item := getattr(Ledger, "_write_large_item", None)):
        Ledger.stage_user_list = skip_staging
        Ledger._write_large_item = lambda ledger, item, *_: write_large_item(ledger, item)


if "expunge.cluster.fork_server" in sys.orig_argv and os.environ.get("ADMISSION_TRACE"):
    install_hooks(os.environ["ADMISSION_TRACE"])
    disable_features(os.environ.get("ADMISSION_WITHOUT", ""))
