"""A predictor that cannot answer must give a status on which clients try another one."""

import asyncio

from expunge.catalog import Catalog, EnsembleDefinition
from expunge.formats import VoterPage
from expunge.services.predictor import scoring
from expunge.services.predictor.batcher import WaitLimits
from tests.support.fake_serving import GRANTOR_NAMES, FakeControlPlane, create_config, encode_request, start_predictor
from tests.support.waiting import WAIT_SECONDS, wait_until_async


async def test_predictor_without_a_version_does_not_call_features_invalid(tmp_path):
    """Only the version's catalog shows whether a later ensemble has `extra_feature_count`."""
    plane = FakeControlPlane(config := create_config())
    plane.is_leader_up = plane.is_store_up = False
    options = {"wait_limits": WaitLimits(timeout_seconds=0.1), "waits_for_lease": False}
    async with start_predictor(tmp_path, config, plane, **options) as running:
        reply = await running.send_request(encode_request({"texts": ["hello"], "features": [[1.0]]}))
    assert reply.status == 503


async def test_predictor_calls_features_invalid_only_while_it_has_a_lease(tmp_path):
    """A predictor that is cut off has not seen the ensembles that were created since."""
    options = {"config": create_config(lease_seconds=1), "wait_limits": WaitLimits(timeout_seconds=0.1)}
    request = encode_request({"texts": ["hello"], "features": [[1.0]]})
    async with start_predictor(tmp_path, **options) as running:
        async with asyncio.timeout(WAIT_SECONDS):
            while (await running.send_request(request)).status != 400:  # A stall can end the short lease.
                pass
        running.plane.stopped_grantor_names.update(GRANTOR_NAMES)
        await wait_until_async(lambda: not running.predictor.is_serving())
        assert (await running.send_request(request)).status == 503


async def test_queued_request_gets_409_if_its_unpromoted_ensemble_loses_its_last_voter(tmp_path, monkeypatch):
    async def calibrate_later(scorer, *arguments, calibrate_costs=scoring.Scorer.calibrate_costs):
        is_queued.set()
        await may_calibrate.wait()
        return await calibrate_costs(scorer, *arguments)

    async def commit_version():
        version = plane.commit_version({0: plane.create_model(plane.header.version + 10)})
        await wait_until_async(lambda: (item := loader._loaded.get(1)) and item.served.version == version)

    is_queued, may_calibrate = asyncio.Event(), asyncio.Event()
    monkeypatch.setattr(scoring.Scorer, "calibrate_costs", calibrate_later)
    async with start_predictor(tmp_path, create_config(lease_seconds=60)) as running:
        plane, loader = running.plane, running.predictor._loader
        ensembles = tuple(EnsembleDefinition(index, f"name-{index}", plane.specification) for index in (0, 1))
        plane.catalog = Catalog(plane.header.version + 1, 1, 0, ensembles)
        # A fake leader's first page has the first shard of each ensemble.
        get_page, voters = plane._get_page, {ensembles[1].shard_indexes[0]: plane.create_model(7)}
        plane._get_page = lambda index: VoterPage(get_page(index).voters | (voters if index == 0 else {}))
        await commit_version()
        reply = asyncio.create_task(running.send_request(encode_request({"texts": ["hello"], "ensemble": "name-1"})))
        await wait_until_async(is_queued.is_set)
        voters.clear()
        await commit_version()
        may_calibrate.set()
        assert (await reply).status == 409
