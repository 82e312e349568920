"""Keeps a loaded plug-in from scoring with anything but what its fingerprint describes (P3).

New files stop a running plug-in only if it may use them: if it maps one, holds one open, opens one in a call, or reads
any file in a call. Only Linux shows that. Elsewhere, and for undeclared files, the probes decide.
"""

import contextlib
import itertools
import os
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import TypeVar

from expunge.config import TrainingSpecification
from expunge.errors import ExpungeError, UnavailableError
from expunge.models.base import Model
from expunge.models.fingerprints import (
    ModelProbe,
    check_constants,
    compute_file_digests,
    compute_fingerprint,
    list_model_files,
    read_file_statuses,
)
from expunge.services.plug_ins.open_counter import OpenCounter

Result = TypeVar("Result")

# inotify names no process. An open counts as the plug-in's if it recurs in this many runs of one call.
OPEN_ATTRIBUTION_RUN_COUNT = 4


class ModelChangedError(UnavailableError):
    """The plug-in may have kept what it has read, so its process must not score again."""


class ChangeMonitor:
    """Several threads may use it at once."""

    def __init__(self, specification: TrainingSpecification, model: Model) -> None:
        self._model = model
        self._paths = list_model_files(model)
        # The last statuses of `_paths` that were examined, and the last at which they had the fingerprint's digests.
        self._examined_statuses = self._matching_statuses = read_file_statuses(self._paths)
        self.fingerprint = compute_fingerprint(specification, model, "serving")
        self._probe = ModelProbe(specification, model)
        self._change: str | None = None
        self._opens = OpenCounter()

    def run_call(self, call: Callable[[], Result]) -> Result:
        """Return the result of `call`, which uses the model, or raise ModelChangedError."""
        for run_count in itertools.count(1):
            statuses, open_count = self._examine_files(), self._opens.read_count()
            with self._watch_reads() as has_read:
                result = call()
            was_opened = self._opens.read_count() != open_count
            if self._examine_files() != statuses:
                # A file that the call has used may have been replaced and restored. The first run had no watch on it.
                if run_count > 1 and not (was_opened or has_read() or _is_any_open(self._paths)):
                    break
            elif not was_opened or statuses == self._matching_statuses:
                break
            elif run_count >= OPEN_ATTRIBUTION_RUN_COUNT:
                self._compare_digests()
        return result

    def verify_model(self) -> None:
        """Raise ModelChangedError. Call this periodically, because an undeclared file may have changed."""
        self._examine_files()
        self._compare_probes()
        try:
            check_constants(self._model)
        except ExpungeError as error:
            self._report_change(str(error))

    def verify_files(self) -> None:
        """Raise ModelChangedError if a declared file differs from the fingerprint, even if no call uses it."""
        self._compare_digests("an entry of model_files has changed since the plug-in was loaded")

    def _examine_files(self) -> object:
        """Return the statuses of the declared files. Unless one is new, this takes a microsecond for each file."""
        if self._change:
            raise ModelChangedError(self._change)
        if (statuses := read_file_statuses(self._paths)) != self._examined_statuses:
            self._opens.watch_files(self._paths)
            # A mapping shows each change, also one that no probe reaches. A probe of a truncated one would be fatal.
            if _is_any_open(self._paths):
                self._compare_digests()
            self._compare_probes()
            self._examined_statuses = statuses
        return statuses

    @contextlib.contextmanager
    def _watch_reads(self) -> Iterator[Callable[[], bool]]:
        """Compare the digests if the block reads any file. The result then tells whether it has."""
        read_count, has_read = _count_reads() if self._paths else 0, False
        try:
            yield lambda: has_read
        finally:
            # Each count is itself one read.
            if has_read := bool(self._paths) and _count_reads() > read_count + 1:
                self._compare_digests()

    def _compare_digests(
        self, change: str = "an entry of model_files has changed while the plug-in maps or reads it"
    ) -> None:
        if (statuses := read_file_statuses(self._paths)) == self._matching_statuses:
            return
        with contextlib.suppress(OSError, ExpungeError):
            if compute_file_digests(self._model) == self.fingerprint.file_digests:
                self._matching_statuses = statuses
                return
        self._report_change(change)

    def _compare_probes(self) -> None:
        with self._watch_reads():
            logits = self._probe.compute_logits()
        if self.fingerprint.probe_logits not in (b"", logits):
            self._report_change("the plug-in's probe logits have changed since it was loaded")

    def _report_change(self, change: str) -> None:
        self._change = change
        raise ModelChangedError(change)


def _count_reads() -> int:
    """Return the number of this thread's `read` system calls. An audit hook would miss those of native libraries."""
    with contextlib.suppress(OSError), open("/proc/thread-self/io", "rb", buffering=0) as file:
        return int(file.read(4096).partition(b"syscr:")[2].split()[0])
    return 0


def _is_any_open(paths: list[Path]) -> bool:
    """Return whether this process maps one of `paths`, or has it open. A file that a rename replaced is neither."""
    with contextlib.suppress(OSError):
        names = Path("/proc/self/maps").read_bytes()
        for name in os.listdir(b"/proc/self/fd"):
            with contextlib.suppress(OSError):
                names += b" %s\n" % os.readlink(b"/proc/self/fd/" + name)
        return any(b" %s\n" % os.fsencode(path.resolve()) in names for path in paths)
    return False
