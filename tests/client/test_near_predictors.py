"""Predictions stay in the client's region while a predictor there works."""

import pytest

from expunge.client.endpoints import EndpointPool
from tests.support.waiting import wait_until_async

SERVER_COUNT = 3


def create_pool(**round_trip_seconds):
    pool = EndpointPool("predictor", round_trip_seconds, 0)
    for url, seconds in round_trip_seconds.items():
        pool.find_endpoint(url).round_trip_seconds = seconds
    return pool


def select_urls(pool, now=0.0, excluded=()):
    return {pool.select_endpoint(excluded, now).url for _ in range(12)}


@pytest.mark.parametrize(
    ("round_trip_seconds", "expected_urls"),
    [
        ({"a": 0.001, "b": 0.15, "c": 0.003}, {"a", "c"}),
        ({"a": 0.08, "b": 0.15, "c": 0.09}, {"a", "c"}),
        ({"a": 0.001, "b": 0.15, "c": None}, {"a", "c"}),
        ({"a": None, "b": 0.15, "c": None}, {"a", "b", "c"}),
    ],
)
def test_rotation_covers_the_nearest_and_the_unmeasured(round_trip_seconds, expected_urls):
    assert select_urls(create_pool(**round_trip_seconds)) == expected_urls


def test_next_region_replaces_a_failed_one_until_its_trial_succeeds():
    pool = create_pool(a=0.001, b=0.15, c=0.08)
    local = pool.find_endpoint("a")
    assert select_urls(pool, excluded={local}) == {"c"}
    local.mark_suspect(0)
    assert select_urls(pool, now=0.5) == {"c"}
    assert [pool.select_endpoint((), 2).url for _ in range(3)] == ["a", "c", "c"]
    local.suspect_until = None
    assert select_urls(pool, now=2) == {"a"}


async def test_client_measures_the_distance_and_falls_back(cluster, client):
    local, *far_predictors = cluster.predictors
    for predictor in far_predictors:
        predictor.round_trip_seconds = 0.5

    async def predict_until_measured():
        await client.predict(["text"])
        return all(endpoint.round_trip_seconds for endpoint in client._predictors._pool.endpoints)

    while not await predict_until_measured():
        pass
    pool = client._predictors._pool
    await wait_until_async(lambda: pool.find_endpoint(local.url).round_trip_seconds < 0.4)
    pool.find_endpoint(local.url).suspect_until = None
    assert select_urls(pool) == {local.url}
    await local.stop()
    assert (await client.predict(["text"])).version == cluster.version
