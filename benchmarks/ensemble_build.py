"""Measure a second ensemble under load: its build, its promotion and rollback, and waves during a build.

The load is that of wave_recovery.py: predictions, live ingest and individual erasures. The exit status is 1 if a
prediction fails, the clients' history breaks a promise, or the two ensembles end with different record counts.
"""

import asyncio
import statistics
import sys
import time
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Any

import uvloop

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

from benchmarks.harness import checks, verification
from benchmarks.harness.clusters import Endpoints, open_loaded_cluster
from benchmarks.harness.dataset import Dataset
from benchmarks.harness.gateway import ErasureTrace, GatewayClient
from benchmarks.harness.load import summarize_requests, summarize_seconds
from benchmarks.harness.output import print_progress, print_result
from benchmarks.harness.profiles import Profile, create_parser, create_profile
from benchmarks.harness.report import summarize_ingest_to_vote
from benchmarks.harness.wave import WaveRun
from benchmarks.wave_recovery import check_history
from expunge import AsyncClient
from expunge.api import EnsembleStatus

# One wave starts while the records are copied, and one while the shards are trained.
WAVE_BUILD_PROGRESS = (0.15, 0.55)
POLL_SECONDS = 0.1


class OperationRun(WaveRun):
    """Runs `operation` under the load, and then the wave of `user_ids`, if there are any."""

    def __init__(
        self,
        profile: Profile,
        dataset: Dataset,
        gateway: GatewayClient,
        operation: Callable[[], Awaitable[object]],
        user_ids: list[str],
    ) -> None:
        super().__init__(profile, dataset, gateway, user_ids, "retrained" if user_ids else "purged")
        self._operation = operation

    def _prepare_bulk_requests(self) -> Callable[[], Awaitable[list[ErasureTrace]]]:
        send_wave = super()._prepare_bulk_requests() if self._user_ids else None

        async def run_operation() -> list[ErasureTrace]:
            await self._operation()
            return await send_wave() if send_wave else []

        return run_operation


class EnsembleBenchmark:
    def __init__(
        self, profile: Profile, dataset: Dataset, gateway: GatewayClient, client: AsyncClient, model_name: str
    ) -> None:
        self._profile = profile
        self._dataset = dataset
        self._gateway = gateway
        self._client = client
        # Another seed moves nearly every user to another shard.
        self._config = {"ensemble": {"shard_count": profile.shards, "seed": 1}, "model": {"name": model_name}}
        self._wave_count = 0
        self.result: dict[str, Any] = {}
        self.violations: list[str] = []

    async def measure_build(self) -> None:
        run = OperationRun(self._profile, self._dataset, self._gateway, self._build_and_promote, [])
        history = await run.run(await self._gateway.list_predictor_urls())
        self.violations += check_history(history)
        second = await self._client.wait_until_settled(self._profile.timeout_seconds, ensemble="second")
        self.violations += verification.check_record_count(second.record_count, history.settled_status.record_count)
        self.result |= {
            "predictions": summarize_requests(history.predictions),
            "ingest_to_vote": summarize_ingest_to_vote(history),
            **{
                f"individual_erasures_{state}": summarize_seconds(
                    [trace.get_seconds(state) for trace in history.individual]
                )
                for state in ("acknowledged", "purged")
            },
        }
        await self._client.delete_ensemble("second")
        # The purge returns once the disks have deleted the ensemble, so that this does not slow the next measurement.
        await self._client.erase(["absent"], wait="purged")

    async def measure_wave(self, build_progress: float | None) -> float:
        """Return the recovery time of a uniform wave that starts at `build_progress` of a build, or without a build."""

        async def wait_for_progress() -> None:
            if build_progress is not None:
                if len(await self._client.list_ensembles()) == 1:
                    await self._client.create_ensemble("third", self._config)
                while (status := await self._client.get_ensemble("third")).build_progress < build_progress:
                    await asyncio.sleep(POLL_SECONDS)
                self.result.setdefault("build_progress_at_waves", []).append(round(status.build_progress, 2))

        self._wave_count += 1
        user_ids = self._dataset.synthetic.select_wave("uniform", self._profile.wave_size, self._wave_count)
        run = OperationRun(self._profile, self._dataset, self._gateway, wait_for_progress, user_ids)
        history = await run.run(await self._gateway.list_predictor_urls())
        self.violations += checks.check_predictions(history.predictions)
        if build_progress is None:
            await self._gateway.wait_until(history.wave[-1], "purged")
        recovered_at = max(trace.reached_at["retrained"] for trace in history.wave)
        return round((recovered_at - min(trace.sent_at for trace in history.wave)) / 1e9, 2)

    async def _build_and_promote(self) -> None:
        client, start_time = self._client, time.monotonic()
        await client.create_ensemble("second", self._config)

        def record_progress(status: EnsembleStatus) -> None:
            if status.build_progress < 0.5:
                self.result["half_progress_seconds"] = round(time.monotonic() - start_time, 2)

        await client.wait_until_built("second", report_progress=record_progress)
        self.result["build_seconds"] = round(time.monotonic() - start_time, 2)
        for figure, name in (("promotion_seconds", "second"), ("rollback_seconds", "default")):
            await asyncio.sleep(self._profile.quiet_seconds)
            start_time = time.monotonic()
            await client.promote_ensemble(name)
            if (await client.predict(self._dataset.messages[:1])).ensemble != name:
                self.violations.append(f"the prediction after the promotion of {name} came from another ensemble")
            self.result[figure] = round(time.monotonic() - start_time, 3)


async def run_benchmark(profile: Profile, dataset: Dataset, endpoints: Endpoints, model_name: str) -> dict[str, Any]:
    async with GatewayClient(endpoints) as gateway, AsyncClient(endpoints.gateway_urls, endpoints.token) as client:
        benchmark = EnsembleBenchmark(profile, dataset, gateway, client, model_name)
        wave_seconds = [await benchmark.measure_wave(None) for _ in WAVE_BUILD_PROGRESS]
        print_progress(f"{wave_seconds=}; building")
        await benchmark.measure_build()
        print_progress(f"built in {benchmark.result['build_seconds']} s; building again, with waves")
        build_wave_seconds = [await benchmark.measure_wave(progress) for progress in WAVE_BUILD_PROGRESS]
        await client.delete_ensemble("third")
    return benchmark.result | {
        "wave_seconds": wave_seconds,
        "wave_seconds_during_build": build_wave_seconds,
        "wave_ratio": round(statistics.mean(build_wave_seconds) / statistics.mean(wave_seconds), 2),
        "violations": benchmark.violations,
    }


def main() -> int:
    parser = create_parser(__doc__)
    parser.add_argument("--second-model", help="the model of the second ensemble; by default that of the first")
    arguments = parser.parse_args()
    profile = create_profile(arguments)
    if profile.single_rate:
        parser.error("--single-rate does not apply to this benchmark")
    dataset = Dataset(profile)
    print_progress("starting the cluster and importing")
    with open_loaded_cluster(profile, dataset.iterate_initial_records()) as (endpoints, imported):
        result = uvloop.run(run_benchmark(profile, dataset, endpoints, arguments.second_model or profile.model))
    print_result({"import_seconds": imported.trained_seconds, **result}, arguments.json)
    return 1 if result["violations"] else 0


if __name__ == "__main__":
    sys.exit(main())
