"""All predictors ask the reducers for the same sum of a group, whenever they poll."""

import pytest

from expunge.control.versions.activation import GROUP_REPLAY_SECONDS
from tests.control.scheduling.test_publication import BULK_ID_COUNT, Predictor, finish_job, get_version
from tests.support.control import ControlDriver, create_version_poll


def start_wave():
    driver = ControlDriver(shard_count=16, trainer_count=8, training_seconds=1, min_voting_share=0.5)
    predictor = Predictor(driver)
    driver.erase(*list(range(4)) * BULK_ID_COUNT)
    driver.poll_version()
    return driver, predictor


def answer_poll(driver, known_version, known_prefetch_number):
    poll = create_version_poll(known_version, "late", known_prefetch_number=known_prefetch_number)
    return driver.machine.activation.answer_poll(poll, [], True, driver.now)


def describe_update(update):
    return update.header.version, update.prefetch_number, update.announced_voters


@pytest.mark.parametrize("delay_seconds", [0, GROUP_REPLAY_SECONDS])
def test_late_predictor_gets_a_group_as_the_first_did_and_then_the_later_changes(delay_seconds):
    driver, predictor = start_wave()
    version, number = get_version(driver), driver.machine.publisher.prefetch_number
    finish_job(driver, 0)
    first_update = predictor.receive_update()
    assert set(first_update.announced_voters) == {0}
    driver.erase(15)
    finish_job(driver, 15)
    assert (get_version(driver), driver.machine.publisher.prefetch_number) == (version + 1, number + 2)
    driver.now += delay_seconds
    update = answer_poll(driver, version, number)
    if not delay_seconds:
        assert describe_update(update) == describe_update(first_update)
        update = answer_poll(driver, update.header.version, update.prefetch_number)
    assert (update.header.version, update.prefetch_number) == (version + 1, number + 2)
    assert {*update.announced_voters, *update.repeated_indexes} == {0, 15}


def test_group_does_not_wait_for_the_offer_of_an_earlier_version():
    driver, _ = start_wave()
    version, activation = get_version(driver), driver.machine.activation
    for threshold in (0.1, 0.2):  # No acknowledgment waits for these versions.
        driver.machine.versions._threshold = threshold
        driver.run_iteration()
    number = driver.machine.publisher.prefetch_number
    assert (activation.active_version, answer_poll(driver, version, number).header.version) == (version, version + 1)
    finish_job(driver, 0)
    update = answer_poll(driver, version + 1, number)
    assert (update.header.version, set(update.announced_voters)) == (version + 2, {0})
