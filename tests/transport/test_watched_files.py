"""A value follows its files, and survives the moments in which they are inconsistent."""

import pytest

from expunge.transport import watched_files
from expunge.transport.tls_identity import Identity
from expunge.transport.watched_files import WatchedFiles

DAY = 86400


def test_last_valid_value_stays_until_the_file_is_valid_again(tmp_path, monkeypatch):
    monkeypatch.setattr(watched_files, "CHECK_INTERVAL_SECONDS", 0)
    path = tmp_path / "number"
    path.write_text("1")
    files = WatchedFiles([str(path)], lambda: int(path.read_text()))
    path.write_text("damaged")
    assert files.get_value() == 1
    path.unlink()
    assert files.get_value() == 1
    path.write_text("22")
    assert files.get_value() == 22


@pytest.mark.parametrize(
    ("lifetime_days", "remaining_days", "expected"),
    [(825, 31, False), (825, 29, True), (1, 0.3, False), (1, 0.2, True), (1, -1, True)],
)
def test_warning_fits_the_lifetime(lifetime_days, remaining_days, expected):
    assert (
        Identity(None, 0, lifetime_days * DAY, None, None).is_expiring((lifetime_days - remaining_days) * DAY)
        == expected
    )
