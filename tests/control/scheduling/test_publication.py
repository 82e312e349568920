"""When finished models are announced to the predictors, and when they become a version."""

import pytest

from expunge.control.scheduling import publication
from tests.support.control import TICK_SECONDS, ControlDriver

# More ids than an individual erasure may name.
BULK_ID_COUNT = 20


class Predictor:
    """Applies each version at once, and loads the announced models only when `load_models` is called."""

    def __init__(self, driver, predictor_id="predictor"):
        self._predictor_id = predictor_id
        self._driver = driver
        self._loaded_voters = set()
        self._known_number = self._loaded_number = driver.machine.publisher.prefetch_number
        self._send_poll()

    def load_models(self):
        """Report every announcement as loaded, and return the number of models that were new."""
        update = self.receive_update()
        self._loaded_number = update.prefetch_number
        self._send_poll()
        self._send_poll()
        voters = set(filter(None, update.announced_voters.values())) - self._loaded_voters
        self._loaded_voters |= voters
        return len(voters)

    def receive_update(self):
        update = self._driver.machine.activation.answer_poll(self._send_poll(), [], True, self._driver.now)
        self._known_number = update.prefetch_number
        self._send_poll()
        return update

    def _send_poll(self):
        numbers = {"known_prefetch_number": self._known_number, "loaded_prefetch_number": self._loaded_number}
        return self._driver.poll_version(predictor_id=self._predictor_id, **numbers)


def start_wave(shard_count):
    """Return a driver with a running job for each of the first `shard_count` shards, whose first job is published."""
    driver = ControlDriver(shard_count=16, trainer_count=8)
    predictor = Predictor(driver)
    erasure_id = driver.erase(*list(range(shard_count)) * BULK_ID_COUNT)
    finish_job(driver, 0)
    assert predictor.load_models() == 1
    return driver, predictor, erasure_id


def finish_job(driver, shard_index):
    (job,) = [job for job in driver.list_jobs() if (job.kind, job.snapshot.shard_index) == ("train", shard_index)]
    driver.run_iteration(driver.create_result(job))


def announce_group(driver, shard_index):
    driver.advance_time(publication.MAX_ANNOUNCEMENT_INTERVAL_SECONDS + 0.01)
    finish_job(driver, shard_index)


def get_version(driver):
    return driver.machine.versions.header.version


def test_models_that_finish_within_one_interval_become_one_version():
    driver, predictor, _ = start_wave(6)
    version = get_version(driver)
    for shard_index in (1, 2, 3):
        finish_job(driver, shard_index)
        assert (predictor.load_models(), get_version(driver)) == (0, version)
    driver.advance_time(driver.machine.dispatcher.conditions.version_interval_seconds + 0.01)
    assert get_version(driver) == version
    assert (predictor.load_models(), get_version(driver)) == (3, version + 1)


def test_slowly_loaded_groups_of_new_records_are_announced_once_a_second():
    driver = ControlDriver(shard_count=16, trainer_count=8)
    predictor = Predictor(driver)
    driver.ingest_batch([0, 1])
    driver.advance_time(TICK_SECONDS)
    finish_job(driver, 0)
    driver.advance_time(TICK_SECONDS)
    assert predictor.load_models() == 1
    finish_job(driver, 1)
    driver.advance_time(publication.MAX_ANNOUNCEMENT_INTERVAL_SECONDS)
    assert predictor.load_models() == 0
    driver.advance_time(publication.MAX_ANNOUNCEMENT_INTERVAL_SECONDS)
    assert predictor.load_models() == 1


def test_last_models_of_a_wave_do_not_wait_for_the_interval():
    driver, predictor, erasure_id = start_wave(3)
    finish_job(driver, 1)
    finish_job(driver, 2)
    assert (predictor.load_models(), driver.get_state(erasure_id)) == (2, "retrained")


def test_model_of_an_individual_erasure_does_not_wait_for_the_interval():
    driver, predictor, _ = start_wave(6)
    driver.erase(15)
    finish_job(driver, 15)
    assert (predictor.load_models(), driver.list_dropped_shards()) == (1, [])


def test_individual_erasure_does_not_wait_for_a_model_that_is_not_yet_announced():
    driver, predictor, _ = start_wave(6)
    driver.ingest_batch([15])
    driver.advance_time(TICK_SECONDS)
    finish_job(driver, 1)
    finish_job(driver, 15)
    driver.erase(15)
    assert (driver.list_dropped_shards(), predictor.load_models()) == ([15], 1)


@pytest.mark.parametrize("has_other_loaded", [True, False])
def test_group_is_published_once_half_of_the_predictors_have_loaded_it_and_the_rest_are_late(has_other_loaded):
    driver, predictor, _ = start_wave(6)
    version = get_version(driver)
    announce_group(driver, 1)
    predictor.receive_update()
    if has_other_loaded:
        Predictor(driver, "other").load_models()
    driver.advance_time(publication.MAX_PREFETCH_SECONDS - 0.01)
    assert get_version(driver) == version
    driver.advance_time(0.02)
    assert get_version(driver) == version + has_other_loaded


def test_next_group_is_announced_only_after_the_previous_one_is_committed():
    driver, predictor, _ = start_wave(16)
    announce_group(driver, 1)
    assert list(predictor.receive_update().announced_voters) == [1]
    announce_group(driver, 2)
    assert predictor.load_models() == 0
    assert list(predictor.receive_update().announced_voters) == [2]


def test_announcement_does_not_repeat_the_models_that_a_predictor_has_received():
    driver, predictor, _ = start_wave(6)
    announce_group(driver, 1)
    predictor.receive_update()
    driver.erase(15)
    finish_job(driver, 15)
    update = predictor.receive_update()
    assert (list(update.announced_voters), update.repeated_indexes) == ([15], (1,))


def test_last_group_of_a_wave_does_not_wait_for_the_job_of_a_later_individual_erasure():
    driver, predictor, erasure_id = start_wave(2)
    driver.erase(15)
    finish_job(driver, 1)
    predictor.load_models()
    assert driver.get_state(erasure_id) == "retrained"


def test_slowly_loaded_group_waits_a_bounded_time_for_the_last_running_jobs_of_its_wave():
    driver, predictor, _ = start_wave(6)
    announce_group(driver, 1)
    driver.advance_time(publication.MAX_ANNOUNCEMENT_INTERVAL_SECONDS + 0.01)
    predictor.load_models()
    finish_job(driver, 2)
    assert predictor.load_models() == 0
    driver.advance_time(publication.MAX_ANNOUNCEMENT_INTERVAL_SECONDS)
    assert predictor.load_models() == 1


@pytest.mark.parametrize(("checksum", "is_retrained"), [(1, True), (None, False)])
def test_complete_wave_of_a_fused_ensemble_is_committed_without_a_slow_prefetch(checksum, is_retrained):
    driver, predictor, erasure_id = start_wave(4)
    driver.checksum = checksum
    announce_group(driver, 1)
    driver.advance_time(publication.MAX_ANNOUNCEMENT_INTERVAL_SECONDS + 0.01)
    predictor.load_models()
    finish_job(driver, 2)
    assert driver.machine.shards[2].untrained
    finish_job(driver, 3)
    predictor.receive_update()
    assert (driver.get_state(erasure_id) == "retrained") == is_retrained
