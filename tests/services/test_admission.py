"""The leader gives each erasure one sequence, however its repeats interleave with the archive."""

import asyncio
from types import SimpleNamespace

import pytest

from expunge.control.machine import ControlMachine
from expunge.errors import UnavailableError
from expunge.formats import TOMBSTONE_BYTES, LedgerHead
from expunge.protocol import ErasureRequest, SubmitErasures
from expunge.services.controller.admission import ErasureAdmission
from expunge.storage.commit_log import Position
from tests.support.fake_serving import create_config
from tests.support.waiting import WAIT_SECONDS

SUBMISSION = SubmitErasures([ErasureRequest("erasure", 0, bytes(TOMBSTONE_BYTES), bytes(2))])


class FakeLedger:
    """The second lookup reads the archive at once, and answers only after `release` is set."""

    def __init__(self, is_second_lookup_failing):
        self.archive, self.entries, self.release = {}, [], asyncio.Event()
        self._is_second_lookup_failing = is_second_lookup_failing
        self._lookup_count = 0

    async def get_erasures(self, ids):
        archived = {key: self.archive[key] for key in ids if key in self.archive}
        self._lookup_count += 1
        if self._lookup_count == 2:
            await self.release.wait()
            if self._is_second_lookup_failing:
                raise UnavailableError("too few ledger nodes answered")
        return archived

    async def append_entry(self, entry):
        self.entries.append(entry)
        return LedgerHead(entry.sequence, b"digest")


@pytest.mark.parametrize("is_archived", [False, True])
@pytest.mark.parametrize("is_lookup_failing", [False, True])
async def test_repeat_that_was_looked_up_before_the_original_was_admitted_joins_it(is_archived, is_lookup_failing):
    async def submit_event(apply, is_linearizable):
        return apply()

    machine, ledger = ControlMachine(create_config(), {}, 1, 0, 0), FakeLedger(is_lookup_failing)
    turns, log = SimpleNamespace(submit_event=submit_event), SimpleNamespace(position=Position(b"node-0/", 1))
    admission = ErasureAdmission(machine, turns, log, ledger, b"fingerprint")
    task = asyncio.create_task(admission.admit_erasures())
    original, repeat = admission.submit_erasures(SUBMISSION), admission.submit_erasures(SUBMISSION)
    await asyncio.wait_for(original, WAIT_SECONDS)
    if is_archived:
        machine.erasures.mark_purged(machine.erasures.unfinished["erasure"], 0)
        ledger.archive["erasure"] = machine.erasures.get_details("erasure")
        machine.erasures.forget_erasures(["erasure"])
    ledger.release.set()
    (status,) = await asyncio.wait_for(repeat, WAIT_SECONDS)
    task.cancel()
    assert (status.sequence, len(ledger.entries)) == (1, 1)
