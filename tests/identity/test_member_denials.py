"""One failed check of a member's archive may be chance, so it does not blame that member."""

from types import SimpleNamespace

import pytest

from expunge.services.controller import archive_monitor
from expunge.services.controller.archive_monitor import ArchiveAccess, ArchiveMonitor
from tests.identity.test_other_histories import open_session
from tests.support.identities import Disks


async def test_member_is_blamed_only_after_three_denials_in_a_row(create_settings, monkeypatch):
    for name in ("CHECK_INTERVAL_SECONDS", "RETRY_INTERVAL_SECONDS"):
        monkeypatch.setattr(archive_monitor, name, 0.001)
    await (disks := Disks(create_settings("abc"))).start_cluster()
    monitor, denial, codes = ArchiveMonitor(await open_session(disks)), ArchiveAccess("a read has failed"), []
    answers = [denial, denial, ArchiveAccess(), denial, denial, denial]

    async def answer_check(*arguments):
        codes.append([problem.code for problem in monitor.list_problems()])
        return answers[len(codes) - 1]

    with pytest.raises(IndexError):  # The check after the last answer ends the loop.
        await monitor._verify_member(SimpleNamespace(call=answer_check), disks.client.settings.quorum.members[1], 2)
    lagging = ["archive_lagging"]
    assert codes == [[], lagging, lagging, [], lagging, lagging, ["archive_not_shared"]]
