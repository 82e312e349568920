"""Wraps product functions as their modules are imported, so that the product carries no test hooks."""

import functools
import importlib.abc
import importlib.machinery
import inspect
import os
import re
import signal
import sys
from collections import defaultdict
from collections.abc import Callable
from types import ModuleType
from typing import Any, NamedTuple

from setproctitle import getproctitle

from faults.planted_bugs import PLANTED_BUGS

CRASH_DIRECTORY_VARIABLE = "FAULTS_CRASH_DIRECTORY"
PLANTED_BUG_VARIABLE = "FAULTS_PLANTED_BUG"
DEFAULT_WRITE_DELAY_VARIABLE = "FAULTS_DEFAULT_WRITE_DELAY"


class CrashPoint(NamedTuple):
    # "module:qualified name", within the package `expunge`.
    target: str
    # Selects the calls, by their positional arguments.
    is_selected: Callable[..., bool] = lambda *arguments: True


CRASH_POINTS = {
    "object_write": CrashPoint("storage.disk.durability:replace_files"),
    "object_fsync": CrashPoint("storage.disk.durability:sync_descriptor"),
    "object_deletion": CrashPoint("services.store.directory:ObjectDirectory.delete"),
    "sweep": CrashPoint("services.store.sweeper:Sweeper.sweep"),
    "ledger_write": CrashPoint("services.ledger.database:LedgerDatabase.write_items"),
    "ledger_append": CrashPoint("storage.ledger.client:Ledger.append_entry"),
    "ledger_watermark": CrashPoint("storage.ledger.client:Ledger.write_watermark"),
    "erasure_archive": CrashPoint("storage.ledger.client:Ledger.put_erasures"),
    "commit": CrashPoint("storage.metadata.commit_log:CommitLog.commit", lambda log, changes: bool(changes.state)),
    "version_commit": CrashPoint(
        "storage.metadata.commit_log:CommitLog.commit", lambda log, changes: bool(changes.serving)
    ),
    "grantor_update": CrashPoint("control.quorum.grantor:Grantor.apply_update"),
    "batch_write": CrashPoint("services.gateway.ingest:Ingestor._write_batch"),
    "batch_commit": CrashPoint("services.gateway.ingest:Ingestor._commit_batch"),
    "erasure_submission": CrashPoint("services.gateway.erasures:ErasureService._submit_group"),
    "object_put": CrashPoint("storage.objects.replicated:ReplicatedObjectStore.put"),
    "checkpoint_load": CrashPoint("training.checkpoints:CheckpointChain.load_state"),
    "checkpoint_write": CrashPoint("training.checkpoints:CheckpointChain.append_checkpoint"),
    "job_report": CrashPoint("services.trainer.server:Trainer._send_report"),
    "model_load": CrashPoint("storage.objects.replicated:ReplicatedObjectStore.map"),
    "model_swap": CrashPoint("control.quorum.lease:Lease.apply_version"),
    "lease_renewal": CrashPoint("control.quorum.lease:Lease.record_reply"),
}
# The steps of a purge in place, in order. A drawn crash point is never one of these.
PURGE_CRASH_POINTS = {
    "base_link": CrashPoint("services.store.overlay_files:_link_base"),
    "overlay_write": CrashPoint("services.store.overlay_files:replace_files"),
    "page_log_write": CrashPoint("services.store.page_log:write_durably"),
    "base_clearing": CrashPoint("services.store.overlay_files:_clear_base"),
    "page_log_replay": CrashPoint("services.store.page_log:replay_page_log"),
}
CRASH_SIGNALS = {"kill": signal.SIGKILL, "freeze": signal.SIGSTOP}


def find_target(target: str, module: ModuleType | None = None) -> tuple[object, str]:
    """Return the owner and the attribute name of `target`, or raise AttributeError."""
    module_name, _, qualified_name = target.partition(":")
    *owner_names, name = qualified_name.split(".")
    owner = functools.reduce(getattr, owner_names, module or importlib.import_module(f"expunge.{module_name}"))
    getattr(owner, name)
    return owner, name


def _get_process_label() -> str:
    """Return "node/role", without the index of a process of several. A process that is no role has no slash."""
    return re.sub(r"-\d+$", "", getproctitle().removeprefix("expunge "))


def get_error_switch_name(process_label: str) -> str:
    """While a file of this name is in the crash directory, the process answers every call but a ping with an error."""
    return f"errors@{process_label.replace('/', '@')}"


def _add_error_switch(directory: str, start_handler: Callable[..., Any]) -> Callable[..., Any]:
    def start_or_fail(server: object, routes: object, label: str, body: object) -> object:
        path = os.path.join(directory, get_error_switch_name(_get_process_label()))
        if label != "Ping" and os.path.exists(path):
            raise importlib.import_module("expunge.errors").UnavailableError("the fault harness fails every call")
        return start_handler(server, routes, label, body)

    return start_or_fail


def _crash_if_armed(path: str) -> None:
    """The harness arms a crash by creating the file `path`, which holds the action. One process wins the rename."""
    claimed_path = f"{path}.{os.getpid()}@{_get_process_label().replace('/', '@')}"
    try:
        os.rename(path, claimed_path)
        with open(claimed_path) as file:
            action = file.read()
    except FileNotFoundError:
        return
    signal.raise_signal(CRASH_SIGNALS[action])


def _add_crash_point(path: str, point: CrashPoint, function: Callable[..., Any]) -> Callable[..., Any]:
    def check_phase(phase: str, arguments: tuple[object, ...]) -> None:
        if point.is_selected(*arguments) and "/" in _get_process_label():
            _crash_if_armed(f"{path}-{phase}")

    def call_function(*arguments: object, **options: object) -> object:
        check_phase("before", arguments)
        result = function(*arguments, **options)
        check_phase("after", arguments)
        return result

    async def await_function(*arguments: object, **options: object) -> object:
        check_phase("before", arguments)
        result = await function(*arguments, **options)
        check_phase("after", arguments)
        return result

    return functools.wraps(function)(await_function if inspect.iscoroutinefunction(function) else call_function)


def _shorten_write_delay(initialize: Callable[..., None]) -> Callable[..., None]:
    """With the default delay, few checkpoints of a run would reach the disks, where the harness searches for them."""
    return lambda write_behind, directory, references, _: initialize(write_behind, directory, references, 0.2)


class _WrappingFinder(importlib.abc.MetaPathFinder):
    def __init__(self) -> None:
        self._wrappers: dict[str, list[tuple[str, Callable[..., Any]]]] = defaultdict(list)

    def add_wrapper(self, target: str, wrap_function: Callable[..., Any]) -> None:
        self._wrappers[f"expunge.{target.partition(':')[0]}"].append((target, wrap_function))

    def find_spec(self, name: str, path: Any, target: object = None) -> importlib.machinery.ModuleSpec | None:
        if name not in self._wrappers:
            return None
        spec = importlib.machinery.PathFinder.find_spec(name, path)
        execute_module = spec.loader.exec_module

        def execute_and_wrap(module: ModuleType) -> None:
            execute_module(module)
            for wrapped_target, wrap_function in self._wrappers[name]:
                owner, attribute = find_target(wrapped_target, module)
                setattr(owner, attribute, wrap_function(getattr(owner, attribute)))

        spec.loader.exec_module = execute_and_wrap
        return spec


def _add_service_hooks(finder: _WrappingFinder) -> None:
    for name, point in (CRASH_POINTS | PURGE_CRASH_POINTS).items():
        path = os.path.join(os.environ[CRASH_DIRECTORY_VARIABLE], name)
        finder.add_wrapper(point.target, functools.partial(_add_crash_point, path, point))
    if not os.environ.get(DEFAULT_WRITE_DELAY_VARIABLE):
        finder.add_wrapper("services.store.write_behind:WriteBehind.__init__", _shorten_write_delay)
    add_error_switch = functools.partial(_add_error_switch, os.environ[CRASH_DIRECTORY_VARIABLE])
    finder.add_wrapper("transport.rpc:RpcServer.start_handler", add_error_switch)


def install_hooks() -> None:
    """The roles inherit the hooks from their fork server. Those of a worker get only the planted bug."""
    is_service = "expunge.cluster.fork_server" in sys.orig_argv
    if not is_service and sys.orig_argv[1:4] != ["-m", "expunge", "worker"]:
        return
    finder = _WrappingFinder()
    if is_service:
        _add_service_hooks(finder)
    if bug_name := os.environ.get(PLANTED_BUG_VARIABLE):
        finder.add_wrapper(PLANTED_BUGS[bug_name].target, PLANTED_BUGS[bug_name].wrap_function)
    sys.meta_path.insert(0, finder)
