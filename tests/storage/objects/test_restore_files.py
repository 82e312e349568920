"""The stores of `expunge up` share one data directory, and so one restore marker."""

import threading
from concurrent.futures import ThreadPoolExecutor

from expunge.storage.objects.restore_files import describe_pending_restore, write_restore_marker

STORE_COUNT = 3


def test_stores_may_write_the_marker_at_once(tmp_path):
    barrier = threading.Barrier(STORE_COUNT, timeout=30)

    def write_marker(_):
        barrier.wait()
        write_restore_marker(tmp_path)

    with ThreadPoolExecutor(STORE_COUNT) as executor:
        list(executor.map(write_marker, range(20 * STORE_COUNT)))
    assert describe_pending_restore(tmp_path) is not None
