"""The program that a `Launcher` runs: it imports the roles and loads the kernels once, and then forks on request.

It starts no thread and loads no plug-in, neither of which survives a fork. It never reads a secret, because each child
reads its own `Launch` and settings. See journal/decisions/fork-server.md.

Standard input is a Unix socket. A request is one byte with descriptors: the status socket, the child's standard input,
the child's output, and optionally a memory file (`supervisor_memory.py`). The status socket receives the child's pid,
and later its exit status, as one line each. The server exits when standard input closes.
"""

import gc
import importlib
import os
import pkgutil
import select
import signal
import socket
import sys
import traceback
from contextlib import suppress
from typing import NoReturn

import msgspec
from setproctitle import setproctitle

from expunge.config import TrainingSpecification
from expunge.services.supervisor_memory import DESCRIPTOR_VARIABLE

REQUEST_DESCRIPTOR_COUNT = 4


class Preload(msgspec.Struct, frozen=True):
    """The server's only argument, as JSON."""

    module_names: tuple[str, ...] = ()
    # The server loads the kernels of this built-in model.
    specification: TrainingSpecification | None = None


class Launch(msgspec.Struct, frozen=True):
    """The first line of a child's standard input."""

    # "module:function". The function takes no argument, and ends the process.
    entry_point: str
    # `ps` shows "expunge LABEL".
    label: str
    group_id: int


def set_process_label(label: str) -> None:
    setproctitle(f"expunge {label}")


def freeze_objects() -> None:
    """Call this before a fork. A collection in a child would otherwise write to, and so copy, every object's page."""
    gc.collect()
    gc.freeze()


def _load_modules(preload: Preload) -> None:
    # A child repeats the step that failed, and reports the error in its own output.
    with suppress(Exception):
        for name in preload.module_names:
            importlib.import_module(name)
        if preload.specification is not None:
            importlib.import_module("expunge.training.compilation").compile_kernels(preload.specification)


def _run_child(input_descriptor: int, output_descriptor: int, memory_descriptor: int | None = None) -> NoReturn:
    try:
        if memory_descriptor is not None:
            os.environ[DESCRIPTOR_VARIABLE] = str(memory_descriptor)
        for source, target in ((input_descriptor, 0), (output_descriptor, 1), (output_descriptor, 2)):
            os.dup2(source, target)
        os.close(input_descriptor)
        os.close(output_descriptor)
        launch = msgspec.json.decode(sys.stdin.buffer.readline(), type=Launch)
        os.setpgid(0, launch.group_id)
        set_process_label(launch.label)
        # A plug-in may have been installed since the server listed the directories of `sys.path`.
        importlib.invalidate_caches()
        pkgutil.resolve_name(launch.entry_point)()
    except SystemExit as error:
        print(error, file=sys.stderr, flush=True)
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(1)


def _write_line(descriptor: int, value: int) -> None:
    with suppress(OSError):  # The launcher no longer waits for this child.
        os.write(descriptor, b"%d\n" % value)


def _serve_requests() -> None:
    requests = socket.socket(fileno=os.dup(0))
    signal_reader, signal_writer = os.pipe()
    os.set_blocking(signal_writer, False)
    signal.set_wakeup_fd(signal_writer)
    signal.signal(signal.SIGCHLD, lambda *_: None)
    status_descriptors: dict[int, int] = {}
    while True:
        readable = select.select([requests.fileno(), signal_reader], [], [])[0]
        if signal_reader in readable:
            os.read(signal_reader, 4096)
        while status_descriptors and (result := os.waitpid(-1, os.WNOHANG))[0]:
            _write_line(status_descriptors[result[0]], os.waitstatus_to_exitcode(result[1]))
            os.close(status_descriptors.pop(result[0]))
        if requests.fileno() not in readable:
            continue
        data, descriptors, _, _ = socket.recv_fds(requests, 1, REQUEST_DESCRIPTOR_COUNT)
        if not data:
            return
        status_descriptor, *child_descriptors = descriptors
        if (pid := os.fork()) == 0:
            signal.set_wakeup_fd(-1)
            signal.signal(signal.SIGCHLD, signal.SIG_DFL)
            for descriptor in (requests.detach(), signal_reader, signal_writer, status_descriptor):
                os.close(descriptor)
            for descriptor in status_descriptors.values():
                os.close(descriptor)
            _run_child(*child_descriptors)
        for descriptor in child_descriptors:
            os.close(descriptor)
        status_descriptors[pid] = status_descriptor
        _write_line(status_descriptor, pid)


def run_fork_server() -> NoReturn:
    preload = msgspec.json.decode(sys.argv[1], type=Preload)
    set_process_label("fork-server")
    gc.disable()  # Collections took a quarter of the time of the imports.
    _load_modules(preload)
    gc.freeze()  # A collection first would take a tenth of the start, and free few pages.
    gc.enable()
    _serve_requests()
    os._exit(0)


if __name__ == "__main__":
    run_fork_server()
