"""Run one wave under predictions, live ingest and individual erasures, and record what the clients saw.

While the load runs, this process only sends requests and stores replies. All analysis happens afterwards.
"""

import asyncio
import random
import signal
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass, field

import msgspec
import numpy as np

from benchmarks.harness.dataset import Dataset
from benchmarks.harness.driver_stalls import DriverSample, sample_driver
from benchmarks.harness.gateway import ErasureTrace, GatewayClient, encode_erasure
from benchmarks.harness.load import LoadGenerator, LoadOptions, create_predict_bodies
from benchmarks.harness.machine_usage import Scrapes, scrape_gateways
from benchmarks.harness.profiles import Profile
from benchmarks.harness.resources import CpuSampler
from benchmarks.harness.verification import map_concurrently
from benchmarks.harness.workers import run_autoscalers
from expunge.api import ClusterStatus, IngestResult
from expunge.formats import ErasureState

WARM_UP_SECONDS = 1
STATUS_INTERVAL_SECONDS = 0.25
# A status reply has a report of each store that is up to this old.
STORE_REPORT_SECONDS = 1
INGEST_REQUESTS_PER_SECOND = 5
SETTLED_LOAD_SECONDS = 0.5
FOLLOWED_SINGLE_REQUESTS = 64
CPU_SAMPLES_PER_SECOND = 10
ORDINARY_ERASURES_PER_SECOND = 3000 / 86_400
# Each scrape asks the leader for its status, so the last ones before a wave start this much earlier.
SCRAPE_LEAD_SECONDS = 0.5
KILL_DELAY_SECONDS = 1
# Shorter than the start of a process, which the supervisor restarts after each kill.
KILL_INTERVAL_SECONDS = 0.05


@dataclass
class WaveHistory:
    """Times are nanoseconds on CLOCK_MONOTONIC."""

    wave: list[ErasureTrace] = field(default_factory=list)
    individual: list[ErasureTrace] = field(default_factory=list)
    # The time and the `queued_erasures` of each status reply.
    queue_samples: list[tuple[int, int]] = field(default_factory=list)
    # The time and the `trained_batch_number` of each status reply.
    trained_batch_samples: list[tuple[int, int]] = field(default_factory=list)
    # The time, and the desired, busy and worker slots, of each status reply.
    slot_samples: list[tuple[int, int, int, int]] = field(default_factory=list)
    # The time of each status reply, and the creation time of the oldest model or checkpoint that is only in memory.
    unwritten_samples: list[tuple[int, int]] = field(default_factory=list)
    ingest_seconds: list[float] = field(default_factory=list)
    # The send time and the `batch_number` of each ingest request.
    ingested_batches: list[tuple[int, int]] = field(default_factory=list)
    # The load generator's records of the wave, if it was sent as single requests.
    single_requests: np.ndarray | None = None
    predictions: np.ndarray = field(init=False)
    driver_samples: list[DriverSample] = field(default_factory=list)
    settled_status: ClusterStatus = field(init=False)
    # The CPU time of this process for each second of the run.
    harness_cpu_share: float = 0
    # None for an attached cluster.
    cpu_sampler: CpuSampler | None = None
    # The gateways' metrics at the start and at the end of each period.
    scrapes: dict[str, tuple[Scrapes, Scrapes]] = field(default_factory=dict)
    # The end of the ordinary day, or 0 if the run had none.
    day_ended_at: int = 0


def find_write_time(history: WaveHistory) -> int | None:
    """Return when the stores had written, or replaced, every model and checkpoint of the wave."""
    recovered_at = max(trace.reached_at["retrained"] for trace in history.wave)
    return next((sampled_at for sampled_at, created_at in history.unwritten_samples if created_at > recovered_at), None)


def create_prediction_load(
    profile: Profile, predictor_urls: list[str], token: str, messages: list[str], max_seconds: float
) -> LoadGenerator:
    options = LoadOptions(
        rate=profile.rate / profile.driver_count,
        max_seconds=max_seconds,
        seed=profile.seed,
        thread_count=profile.load_threads,
        connection_count=profile.connections,
        has_version_token=profile.version_token,
        hedge_seconds=profile.hedge_seconds,
    )
    return LoadGenerator(predictor_urls, token, create_predict_bodies(messages, profile.messages_per_request), options)


async def repeat_at_rate(action: Callable[[], Awaitable[object]], rate: float, stop: asyncio.Event) -> None:
    """Start `action` `rate` times a second until `stop` is set, then wait for those that are running."""
    async with asyncio.TaskGroup() as tasks:
        next_time = time.monotonic()
        while rate > 0 and not stop.is_set():
            tasks.create_task(action())
            next_time += 1 / rate
            with suppress(TimeoutError):
                await asyncio.wait_for(stop.wait(), next_time - time.monotonic())


class WaveRun:
    def __init__(
        self,
        profile: Profile,
        dataset: Dataset,
        gateway: GatewayClient,
        user_ids: list[str],
        final_state: ErasureState = "purged",
        day_seconds: float = 0,
    ) -> None:
        self._day_seconds = day_seconds
        self._final_state = final_state
        self._profile = profile
        self._dataset = dataset
        self._gateway = gateway
        self._user_ids = user_ids
        self._history = WaveHistory()
        self._random = random.Random(profile.seed)
        self._ingest_batch_size = max(round(profile.ingest_rate / INGEST_REQUESTS_PER_SECOND), 1)

    async def run(self, predictor_urls: list[str]) -> WaveHistory:
        """Return once the wave is in `final_state`. For `purged`, also await all erasures and a settled state."""
        profile, history = self._profile, self._history
        send_wave = self._prepare_single_requests() if profile.single_rate else self._prepare_bulk_requests()
        self._dataset.erased_user_ids.update(self._user_ids)
        load = create_prediction_load(
            profile, predictor_urls, self._gateway.endpoints.token, self._dataset.messages, profile.timeout_seconds
        )
        started_at, initial_cpu_seconds = time.monotonic(), time.process_time()
        stop_requests, stop_sampling = asyncio.Event(), asyncio.Event()
        with (
            load,
            sample_driver(load.get_pid()) as history.driver_samples,
            run_autoscalers(profile, self._gateway.endpoints) as worker_machines,
        ):
            async with asyncio.timeout(profile.timeout_seconds), asyncio.TaskGroup() as sampling:
                # Sampling outlasts the requests, because their last records reach the vote after them.
                sampling.create_task(repeat_at_rate(self._sample_status, 1 / STATUS_INTERVAL_SECONDS, stop_sampling))
                if cluster := self._gateway.endpoints.temporary_cluster:
                    history.cpu_sampler = CpuSampler(cluster)
                    sampling.create_task(repeat_at_rate(self._sample_cpu_time, CPU_SAMPLES_PER_SECOND, stop_sampling))
                async with asyncio.TaskGroup() as tasks:
                    ingest_rate = profile.ingest_rate / self._ingest_batch_size
                    tasks.create_task(repeat_at_rate(self._ingest_records, ingest_rate, stop_requests))
                    if self._day_seconds:
                        await self._measure_ordinary_day(tasks)
                    tasks.create_task(
                        repeat_at_rate(self._erase_individual_user, profile.individual_rate, stop_requests)
                    )
                    await asyncio.sleep(WARM_UP_SECONDS + profile.quiet_seconds - SCRAPE_LEAD_SECONDS)
                    if profile.wave_period_seconds:
                        await asyncio.sleep(-(time.time() + SCRAPE_LEAD_SECONDS) % profile.wave_period_seconds)
                    first_scrapes = tasks.create_task(scrape_gateways(self._gateway))
                    await asyncio.sleep(SCRAPE_LEAD_SECONDS)
                    if profile.killed_node != "none":
                        tasks.create_task(self._kill_node(await self._gateway.get_status()))
                    if profile.worker_loss_seconds:
                        asyncio.get_running_loop().call_later(
                            profile.worker_loss_seconds, worker_machines[0].kill_members
                        )
                    history.wave = await send_wave()
                    while self._final_state == "purged" and profile.awaits_writes and find_write_time(history) is None:
                        await asyncio.sleep(STATUS_INTERVAL_SECONDS)
                    stop_requests.set()
                    history.scrapes["wave_until_purged"] = await first_scrapes, await scrape_gateways(self._gateway)
                stop_sampling.set()
                while self._final_state == "purged" and not (await self._sample_status()).is_settled:
                    await asyncio.sleep(STATUS_INTERVAL_SECONDS)
            await asyncio.sleep(SETTLED_LOAD_SECONDS)
            history.settled_status = await self._gateway.get_status()
            history.harness_cpu_share = (time.process_time() - initial_cpu_seconds) / (time.monotonic() - started_at)
            history.predictions = load.stop()
        return history

    async def _measure_ordinary_day(self, tasks: asyncio.TaskGroup) -> None:
        """The first half is not measured: work that the cluster defers has to reach its steady rate."""
        stop = asyncio.Event()
        tasks.create_task(repeat_at_rate(self._erase_individual_user, ORDINARY_ERASURES_PER_SECOND, stop))
        await asyncio.sleep(self._day_seconds / 2)
        first_scrapes = await scrape_gateways(self._gateway)
        await asyncio.sleep(self._day_seconds / 2)
        self._history.scrapes["ordinary_day"] = first_scrapes, await scrape_gateways(self._gateway)
        self._history.day_ended_at = time.monotonic_ns()
        stop.set()

    def _prepare_bulk_requests(self) -> Callable[[], Awaitable[list[ErasureTrace]]]:
        parts = np.array_split(self._user_ids, min(self._profile.bulk_requests, len(self._user_ids)))
        bodies = [encode_erasure(part.tolist()) for part in parts]
        return lambda: asyncio.gather(*(self._gateway.erase(body, self._final_state) for body in bodies))

    def _prepare_single_requests(self) -> Callable[[], Awaitable[list[ErasureTrace]]]:
        """The load generator sends the requests without waiting for their acknowledgments.

        A long poll for each erasure would outweigh the wave, so a sample is followed. Afterwards each request is
        repeated, which returns the original erasure, and the times are taken from its timestamps.
        """
        gateway = self._gateway
        bodies = [encode_erasure([user_id]) for user_id in self._user_ids]
        options = LoadOptions(
            rate=self._profile.single_rate,
            max_seconds=self._profile.timeout_seconds,
            path="/v1/erasures",
            headers=("Prefer: respond-async",),
            seed=self._profile.seed,
            connection_count=2 * self._profile.connections,
            is_sequential=True,
            has_version_token=False,
            timeout_seconds=60,
        )
        load = LoadGenerator(gateway.endpoints.gateway_urls, gateway.endpoints.token, bodies, options)

        async def send_requests() -> list[ErasureTrace]:
            with load:
                records = self._history.single_requests = await asyncio.to_thread(load.wait)
            sample = bodies[:: -max(len(bodies) // FOLLOWED_SINGLE_REQUESTS, 1)]
            await asyncio.gather(*(gateway.erase(body, self._final_state) for body in sample))
            traces = await map_concurrently(lambda body: gateway.erase(body, self._final_state), bodies, 64)
            for index, scheduled_at in records[["message_index", "scheduled_at"]].tolist():
                traces[index].sent_at = scheduled_at
                traces[index].reached_at = gateway.convert_state_times(traces[index].info)
            return traces

        return send_requests

    async def _kill_node(self, status: ClusterStatus) -> None:
        """Keep the node down from KILL_DELAY_SECONDS into the wave until the wave is retrained."""
        cluster = self._gateway.endpoints.temporary_cluster
        if cluster is None:
            raise ValueError("--killed-node needs a temporary cluster; with an attached one, use --wave-period-seconds")
        follower_name = max(node.name for node in status.nodes if node.name != status.leader_node)
        node_name = status.leader_node if self._profile.killed_node == "leader" else follower_name

        async def kill_processes() -> None:
            cluster.signal_processes(signal.SIGKILL, node_name)

        await asyncio.sleep(KILL_DELAY_SECONDS)
        stop = asyncio.Event()
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(repeat_at_rate(kill_processes, 1 / KILL_INTERVAL_SECONDS, stop))
            while (await self._gateway.get_status()).wave is not None:
                await asyncio.sleep(STATUS_INTERVAL_SECONDS)
            stop.set()

    async def _sample_cpu_time(self) -> None:
        self._history.cpu_sampler.take_sample(time.monotonic_ns())

    async def _sample_status(self) -> ClusterStatus:
        status = await self._gateway.get_status()
        self._history.queue_samples.append((time.monotonic_ns(), status.queued_erasures))
        self._history.trained_batch_samples.append((time.monotonic_ns(), status.trained_batch_number))
        now, unwritten_seconds = time.monotonic_ns(), max(node.oldest_unwritten_seconds for node in status.nodes)
        self._history.unwritten_samples.append((now, now - round((unwritten_seconds + STORE_REPORT_SECONDS) * 1e9)))
        worker_count = sum(worker.trainer_count for worker in status.workers)
        slot_counts = (status.desired_trainer_slots, status.busy_trainer_slots, worker_count)
        self._history.slot_samples.append((time.monotonic_ns(), *slot_counts))
        return status

    async def _erase_individual_user(self) -> None:
        # Without a random phase, every second erasure would wait for this process to generate an ingest request.
        await asyncio.sleep(self._random.uniform(0, 1 / INGEST_REQUESTS_PER_SECOND))
        if user_id := next(self._dataset.individual_user_ids, None):
            self._dataset.erased_user_ids.add(user_id)
            state = "purged" if self._final_state == "purged" else "queued"
            self._history.individual.append(await self._gateway.erase(encode_erasure([user_id]), state))

    async def _ingest_records(self) -> None:
        body = self._dataset.create_live_body(self._ingest_batch_size)
        sent_at = time.monotonic_ns()
        result = msgspec.json.decode(await self._gateway.request("POST", "/v1/records", body), type=IngestResult)
        self._history.ingest_seconds.append((time.monotonic_ns() - sent_at) / 1e9)
        self._history.ingested_batches.append((sent_at, result.batch_number))
