"""A lease ends when any clock shows that its time has passed."""

from types import SimpleNamespace

import pytest

from expunge.services.clock import LeaseClock


@pytest.fixture
def times():
    return SimpleNamespace(monotonic=100.0, wall=1e9)


@pytest.fixture
def clock(times, tmp_path):
    return LeaseClock(lambda: times.monotonic, lambda: times.wall, tmp_path / "since_epoch")


def test_pause_that_only_the_wall_clock_shows_is_counted_once(clock, times):
    times.wall += 30
    assert [clock.read_time(), clock.read_time()] == [130, 130]


def test_backward_step_neither_extends_a_lease_nor_hides_a_later_pause(clock, times):
    times.wall -= 3600
    assert clock.read_time() == 100
    times.wall += 30
    assert clock.read_time() == 130


def test_pause_that_only_the_hardware_clock_shows_is_counted(clock, times, tmp_path):
    assert clock.read_hardware_clock_offset() is None
    for hardware_time, expected_time in [(5000, 100), (5001, 100), (5031, 130), (10, 130)]:
        (tmp_path / "since_epoch").write_text(f"{hardware_time}\n")
        clock.record_hardware_clock_offset(clock.read_hardware_clock_offset())
        assert clock.read_time() == expected_time
