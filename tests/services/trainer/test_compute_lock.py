from concurrent.futures import ThreadPoolExecutor

from expunge.services.trainer.compute_lock import ComputeLock
from tests.support.waiting import wait_until


def test_holder_yields_to_earlier_jobs_only_and_in_their_order():
    lock, order = ComputeLock(), []

    def run_job(attempt_id):
        lock.acquire(attempt_id)
        order.append(attempt_id)
        lock.release()

    lock.acquire(5)
    with ThreadPoolExecutor(4) as executor:
        executor.map(run_job, [7, 3, 6, 1])
        wait_until(lambda: len(lock._waiters) == 4)
        lock.yield_to_earlier_jobs(5)
        lock.yield_to_earlier_jobs(5)
        order.append(5)
        lock.release()
    assert order == [1, 3, 5, 6, 7]
