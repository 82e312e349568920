"""The open-loop workload: predictions, ingest with late and replayed records, and erasures of every shape.

The canaries that may be in a model always fit one request, the *census*. Its reply shows exactly which records the
voters were trained on, so the checker can train on the same records and compare every score.
"""

import asyncio
import itertools
import random
import time
from collections import defaultdict, deque
from collections.abc import Awaitable, Callable, Coroutine
from contextlib import suppress
from functools import partial
from typing import TypeVar

from expunge.api import MAX_PREDICT_INPUTS, ClusterStatus, ErasureInfo, ErrorBody
from expunge.config import Config
from expunge.errors import ExpungeError, OverloadedError, RolledBackError, UnavailableError
from expunge.privacy.bodies import ReceiptRequest
from faults.clients import RETRY_DELAY_SECONDS, RecordingClients, export_rows
from faults.history import (
    BASELINE_INDEX,
    RECOVERY_TIMEOUT_SECONDS,
    Erasure,
    Export,
    History,
    PublicKey,
    Record,
    RecordListing,
    RecoveryFailure,
    Setup,
)
from faults.layouts import LAYOUT_PREFIXES, get_specification
from faults.records import RecordFactory
from faults.scripted_erasure import ContextFactory, ScriptedErasure

_MAX_UNERASED_RECORDS = 600
_MAX_EXTRA_CORRECTIONS = 100
_MIN_LIVE_USERS = 60
_UPCOMING_USER_COUNT = 40
_MAX_PENDING_ERASURES = 150
_MAX_PENDING_INGESTS = 30
_MAX_PENDING_PREDICTIONS = 1000
_MAX_PENDING_RECEIPTS = 30
_HEALTH_INTERVAL_SECONDS = 1
# With these, a cluster waits for an operator.
_REFUSAL_CODES = {error_type.code for error_type in (RolledBackError, *RolledBackError.__subclasses__())}

Result = TypeVar("Result")
Script = Callable[[ScriptedErasure], Awaitable[None]]


class RecoveryError(Exception):
    """The cluster did not reach a required state within RECOVERY_TIMEOUT_SECONDS."""


class Workload:
    def __init__(
        self,
        config: Config,
        token: str,
        seed: int,
        history: History,
        has_ensembles: bool = False,
        has_revisions: bool = False,
        has_corrections: bool = False,
        has_shipped_defaults: bool = False,
        padding_bytes: int = 0,
    ) -> None:
        history.add_event(
            Setup(
                seed=seed,
                config=config,
                unix_time_offset=time.time() - time.monotonic(),
                has_ensembles=has_ensembles,
                has_shipped_defaults=has_shipped_defaults,
            )
        )
        self._history = history
        self.has_corrections = has_corrections
        self._random = random.Random(f"workload-{seed}")
        self._factory = RecordFactory(config.get_specification(), seed, history, has_revisions)
        self.records = self._factory.records
        self.clients = RecordingClients(config, token, self.records, history)
        layouts = [get_specification(config, prefix).ensemble for prefix in LAYOUT_PREFIXES[: 1 + has_ensembles]]
        self._initial_records = self._factory.create_initial_records(layouts, padding_bytes)
        self._retained_indexes = [record.index for record in self._initial_records if record.kind == "retained"]
        self._user_records: dict[str, list[Record]] = defaultdict(list)
        self._upcoming_user_ids: deque[str] = deque()
        self._live_user_ids: list[str] = []
        # The users from the creation of their erasure on, and from its acknowledgment on.
        self._requested_user_ids: list[str] = []
        self._erased_user_ids: list[str] = []
        # Canaries before the acknowledgment of their erasure, and after it in the order of acknowledgment.
        self._unerased_indexes: set[int] = set()
        self._erased_indexes: list[int] = []
        self._erasure_numbers = itertools.count()
        self._erasure_ids: dict[int, str] = {}
        # By erasure number, when it was last reported as purged.
        self._purge_times: dict[int, float] = {}
        self._pending_tasks: dict[str, set[asyncio.Task]] = defaultdict(set)
        self._tasks = asyncio.TaskGroup()
        self._last_status: ClusterStatus | None = None
        # The predictors of nodes that do not exist at present, which get no requests.
        self.absent_urls: set[str] = set()

    async def run_clients(self, inject_faults: Callable[[], Awaitable[None]], script: Script | None = None) -> None:
        """Send the workload during `inject_faults`, then drain it. A RecoveryError ends the run and joins the history.

        `script` makes the first calls of the first erasure.
        """
        try:
            async with self._tasks:
                try:
                    await self.wait_for("the initial records", self._load_records(self._initial_records))
                    self._history.add_event(PublicKey(pem=(await self.clients.sdk.get_receipt_key()).public_key_pem))
                    for url in self.clients.gateway_urls:
                        self._start_task("health", self._poll_health(url))
                    await self.wait_for("the first erasure", self._erase_trained_user(script))
                    self._start_schedules()
                    await inject_faults()
                    await self.wait_for("the end of the workload", self._drain_writes())
                except* (RecoveryError, ExpungeError) as errors:
                    for error in errors.exceptions:
                        self._history.add_event(RecoveryFailure(message=str(error)))
                for tasks in self._pending_tasks.values():
                    for task in tasks:
                        task.cancel()
        finally:
            await self.clients.close()

    async def wait_for(self, description: str, operation: Awaitable[Result], step_count: int = 1) -> Result:
        timeout_seconds = step_count * RECOVERY_TIMEOUT_SECONDS
        try:
            return await asyncio.wait_for(operation, timeout_seconds)
        except TimeoutError:
            message = f"no progress for {timeout_seconds} s on {description}; {self._last_status}"
            raise RecoveryError(message) from None

    async def purge_user(self) -> None:
        """Erase one user, and return when the erasure is purged, for which every store must sweep."""
        await self._erase_targets(self._take_live_users(1) or [self._factory.create_user_id()], [])

    async def lengthen_ledger(self, erasure_count: int) -> None:
        """Erase `erasure_count` ids that have no records, each in a request of its own. The history omits them."""
        numbers = iter(range(erasure_count))

        async def send_erasures() -> None:
            for number in numbers:
                await self.clients.sdk.erase([f"absent-{number}"], wait="queued")

        await asyncio.gather(*(send_erasures() for _ in range(8)))

    async def erase_absent_users(self, user_count: int) -> None:
        """Erase `user_count` ids that have no records, in one request. The history omits it."""
        user_ids = [f"absent-{time.monotonic_ns()}-{number}" for number in range(user_count)]
        while True:
            with suppress(UnavailableError, OverloadedError):
                await self.clients.sdk.erase(user_ids, wait="queued")
                return

    async def replay_erased_records(self, url: str) -> None:
        """Send the records of the most recently erased users to the gateway at `url`, until it has answered."""
        records = [record for user_id in self._erased_user_ids[-300:] for record in self._user_records[user_id]]
        while (await self.clients.ingest_records(url, records)).status != 200:
            await asyncio.sleep(RETRY_DELAY_SECONDS)

    def start_wave(self) -> None:
        """Unlike `submit_wave`, this does not wait for a leader."""
        self._start_task("erasures", self._follow_erasure(self._create_wave()))

    async def retrain_wave(self, gateway_urls: list[str]) -> None:
        """Erase users of most shards through `gateway_urls`, and wait until that is retrained."""
        erasure, select_url = self._create_wave(), partial(self._random.choice, gateway_urls)
        while not (info := (await self.clients.submit_erasure(select_url(), erasure, is_asynchronous=True)).info):
            await asyncio.sleep(RETRY_DELAY_SECONDS)
        self._start_task("erasures", self._follow_erasure(erasure))
        await self.clients.wait_for_state(select_url, erasure.number, info.id, "retrained")

    def _create_wave(self) -> Erasure:
        return self._create_erasure([*self._take_live_users(40), self._factory.create_user_id()], [])

    async def submit_wave(self) -> str:
        """Erase users of most shards. Return the erasure's state once it is durable, and follow it from there."""
        erasure = self._create_wave()
        info = await self._submit_until_durable(erasure, is_asynchronous=True)
        self._start_task("erasures", self._follow_erasure(erasure))
        return info.state

    async def wait_for_leader(self) -> ErrorBody | None:
        """Return None once a leader answers, or the error with which the cluster asks for an operator."""
        while (
            error := await self.clients.get_status_error(self._select_gateway())
        ) and error.code not in _REFUSAL_CODES:
            await asyncio.sleep(RETRY_DELAY_SECONDS)
        return error

    async def wait_until_purged_again(self, snapshot_time: float) -> None:
        """Poll the erasures whose records have returned with the disks of `snapshot_time`."""
        numbers = [number for number, purge_time in self._purge_times.items() if purge_time > snapshot_time]
        await asyncio.gather(*(self._wait_for_state(number, "purged") for number in numbers))

    async def record_listing(self) -> None:
        """Export every shard now, because later erasures would hide the loss of a record."""
        started_at = time.monotonic()
        texts = [text for _, _, text, _ in await export_rows(self.clients.sdk)]
        times = {"ingested_before": started_at, "erased_before": started_at, "ended_at": time.monotonic()}
        self._history.add_event(RecordListing(source="the recovered cluster", texts=texts, **times))
        # The latest purges are those that a recovery is most likely to forget.
        for number in list(self._purge_times)[-20:]:
            self._send_receipt_request(ReceiptRequest(self._erasure_ids[number]))

    async def _ingest_until_durable(self, records: list[Record]) -> None:
        while (await self.clients.ingest_records(None, records)).status != 200:
            await asyncio.sleep(RETRY_DELAY_SECONDS)

    async def _load_records(self, records: list[Record]) -> None:
        await self._ingest_until_durable(records)
        await self._wait_until_settled()

    async def _erase_trained_user(self, script: Script | None) -> None:
        """Ingest two users, take a census once they are in the vote, and erase one in the idle cluster.

        Random erasures may all precede training, and so hide both a stale model and a lost record.
        """
        self._prepare_users()
        user_id, other_user_id = self._upcoming_user_ids.popleft(), self._upcoming_user_ids.popleft()
        self._live_user_ids.append(other_user_id)
        await self._load_records(self._user_records[user_id] + self._user_records[other_user_id])
        await self.clients.predict_records(None, [BASELINE_INDEX, *self._list_census_indexes()])
        erasure = self._create_erasure([user_id], [])
        if script:
            indexes = self._list_target_indexes(erasure)
            await script(ScriptedErasure(self.clients, self._history, erasure, indexes, self._retrain_corrected_wave))
        await self._follow_erasure(erasure)

    async def _retrain_corrected_wave(self, user_count: int, freeze_trainers: ContextFactory) -> None:
        """Train `user_count` new users. Within `freeze_trainers`, correct their records and erase half of them."""
        user_ids = [self._factory.create_user_id() for _ in range(user_count)]
        records = list(map(self._create_record, user_ids))
        self._unerased_indexes.update(record.index for record in records)
        await self._load_records(records)
        self._live_user_ids += user_ids[1::2]
        async with freeze_trainers():
            await self._ingest_until_durable(self._create_corrections(user_ids))
            await self._submit_until_durable(erasure := self._create_erasure(user_ids[::2], []), is_asynchronous=True)
        self._start_task("erasures", self._follow_erasure(erasure))
        await self._wait_for_state(erasure.number, "retrained")

    def _start_schedules(self) -> None:
        self._prepare_users()
        schedules = [
            ("writes", 0.12, self._send_ingest),
            ("writes", 0.35, self._send_individual_erasure),
            ("writes", 1.0, self._send_superseded_records),
            ("writes", 7.0, self._send_wave),
            ("reads", 0.5, lambda: self._start_task("status", self._read_status())),
            ("reads", 0.05, lambda: self._send_probe(None)),
            ("reads", 0.15, self._send_census),
            ("reads", 0.2, lambda: self._send_receipt_request(self._draw_receipt_request())),
            *(("reads", 0.04, partial(self._send_probe, url)) for url in self.clients.predictor_urls),
        ]
        if self.has_corrections:
            schedules.append(("writes", 0.5, self._send_corrections))
        for group, mean_interval_seconds, send in schedules:
            self._start_task(group, self._repeat_call(mean_interval_seconds, send))

    async def _repeat_call(self, mean_interval_seconds: float, send: Callable[[], object]) -> None:
        while True:
            await asyncio.sleep(self._random.expovariate(1 / mean_interval_seconds))
            send()

    def _start_task(self, group: str, coroutine: Coroutine) -> None:
        task = self._tasks.create_task(coroutine)
        self._pending_tasks[group].add(task)
        task.add_done_callback(self._pending_tasks[group].discard)

    def _select_gateway(self, allows_sdk: bool = False) -> str | None:
        return None if allows_sdk and self._random.random() < 0.3 else self._random.choice(self.clients.gateway_urls)

    def _sample_items(self, items: list, count: int) -> list:
        return self._random.sample(items, min(count, len(items)))

    # Predictions

    def _send_prediction(self, url: str | None, indexes: list[int]) -> None:
        # A new client sends 0, which is the token that lets a stale predictor answer.
        min_version = self._random.choice([None, 0, 0, self.clients.highest_version]) if url else None
        if url not in self.absent_urls and len(self._pending_tasks["predictions"]) < _MAX_PENDING_PREDICTIONS:
            self._start_task("predictions", self.clients.predict_records(url, [BASELINE_INDEX, *indexes], min_version))
            for ensemble in self._last_status.ensembles if url and self._last_status else ():
                if ensemble.state in ("loading", "ready"):
                    call = self.clients.predict_records(url, [BASELINE_INDEX, *indexes], min_version, ensemble.name)
                    self._start_task("predictions", call)

    def _send_probe(self, url: str | None) -> None:
        random_indexes = [self._random.randrange(len(self.records)) for _ in range(4)]
        self._send_prediction(
            url, self._erased_indexes[-6:] + self._sample_items(self._erased_indexes[-150:], 12) + random_indexes
        )

    def _list_census_indexes(self) -> list[int]:
        background_indexes = [record.index for record in self._sample_items(self._initial_records, 16)]
        indexes = [*self._retained_indexes, *background_indexes, *self._unerased_indexes, *self._erased_indexes[-100:]]
        return indexes[: MAX_PREDICT_INPUTS - 1]

    def _send_census(self) -> None:
        self._send_prediction(self._random.choice(self.clients.predictor_urls), self._list_census_indexes())

    async def _read_status(self) -> ClusterStatus | None:
        status = await self.clients.get_status(self._select_gateway())
        self._last_status = status or self._last_status
        return status

    async def _poll_health(self, url: str) -> None:
        while True:
            await self.clients.record_health(url)
            await asyncio.sleep(_HEALTH_INTERVAL_SECONDS)

    # Receipts

    def _draw_recent_item(self, items: list):
        return self._random.choice(items[-self._random.choice([3, 20, len(items)]) :])

    def _draw_receipt_request(self) -> ReceiptRequest:
        if self._random.random() < 0.3:
            return ReceiptRequest(self._draw_recent_item(list(self._erasure_ids.values())))
        is_live = self._live_user_ids and self._random.random() < 0.2
        user_id = self._draw_recent_item(self._live_user_ids if is_live else self._requested_user_ids)
        version = self._draw_recent_item(self.clients.versions[1:]) if self._random.random() < 0.8 else None
        return ReceiptRequest(user_id=user_id, check_version=version)

    def _send_receipt_request(self, request: ReceiptRequest) -> None:
        if len(self._pending_tasks["receipts"]) < _MAX_PENDING_RECEIPTS:
            self._start_task("receipts", self.clients.get_receipt(self._select_gateway(), request))

    # Ingest

    def _create_record(self, user_id: str) -> Record:
        record = self._factory.create_canary(user_id)
        self._user_records[user_id].append(record)
        return record

    def _prepare_users(self) -> None:
        """Create records ahead of their ingest, so that a census covers those that arrive while it is in flight."""
        while len(self._upcoming_user_ids) < _UPCOMING_USER_COUNT:
            self._upcoming_user_ids.append(user_id := self._factory.create_user_id())
            self._unerased_indexes.update(self._create_record(user_id).index for _ in range(self._random.randint(1, 3)))

    def _send_ingest(self) -> None:
        if len(self._pending_tasks["ingests"]) >= _MAX_PENDING_INGESTS:
            return
        records = []
        if len(self._unerased_indexes) < _MAX_UNERASED_RECORDS:
            for _ in range(self._random.randint(1, 2)):
                self._live_user_ids.append(user_id := self._upcoming_user_ids.popleft())
                records += self._user_records[user_id]
            self._prepare_users()
        if self._random.random() < 0.3:
            for user_id in self._sample_items(self._erased_user_ids[-20:], 1) + self._sample_items(
                self._live_user_ids, 1
            ):
                records += self._user_records[user_id]
        if self._erased_user_ids and self._random.random() < 0.15:
            records.append(late_record := self._create_record(self._random.choice(self._erased_user_ids[-20:])))
            self._erased_indexes.append(late_record.index)
        if records:
            self._start_task("ingests", self._ingest_records(list({item.index: item for item in records}.values())))

    def _send_corrections(self) -> None:
        if len(self._pending_tasks["ingests"]) >= _MAX_PENDING_INGESTS:
            return
        if corrections := self._create_corrections(self._sample_items(self._live_user_ids, 8)):
            self._start_task("ingests", self._ingest_records(corrections))

    def _create_corrections(self, user_ids: list[str]) -> list[Record]:
        """Return a correction for the first record of each of `user_ids` that has none, while the census has room."""
        corrections = []
        for user_id in user_ids:
            records = self._user_records[user_id]
            has_room = len(self._unerased_indexes) < _MAX_UNERASED_RECORDS + _MAX_EXTRA_CORRECTIONS
            if has_room and records[-1].superseded_index is None:
                records.append(correction := self._factory.create_correction(records[0]))
                self._unerased_indexes.add(correction.index)
                corrections.append(correction)
        return corrections

    def _send_superseded_records(self) -> None:
        """Send lower revisions with the opposite label. The history omits them, because they must have no effect."""
        records = [record for record in self._initial_records if record.revision]
        rows = [
            record.get_fields() | {"revision": record.revision - 1, "label": 1 - record.label}
            for record in self._sample_items(records, 5)
        ]

        async def ingest_rows() -> None:
            with suppress(UnavailableError, OverloadedError):
                await self.clients.sdk.ingest(rows)

        if rows and len(self._pending_tasks["ingests"]) < _MAX_PENDING_INGESTS:
            self._start_task("ingests", ingest_rows())

    async def _ingest_records(self, records: list[Record]) -> None:
        """Give up after two attempts, which leaves records that may or may not be stored."""
        for _ in range(2):
            if (await self.clients.ingest_records(self._select_gateway(allows_sdk=True), records)).status == 200:
                return

    # Erasures

    def _take_live_users(self, count: int) -> list[str]:
        """Prefer the newest user, whose ingest or training may still be running."""
        user_ids = []
        while self._live_user_ids and len(user_ids) < count:
            is_newest = self._random.random() < 0.25
            user_ids.append(
                self._live_user_ids.pop(-1 if is_newest else self._random.randrange(len(self._live_user_ids)))
            )
        return user_ids

    def _can_erase(self) -> bool:
        return (
            len(self._live_user_ids) > _MIN_LIVE_USERS / 4
            and len(self._pending_tasks["erasures"]) < _MAX_PENDING_ERASURES
        )

    def _send_individual_erasure(self) -> None:
        if not self._can_erase():
            return
        if self._random.random() < 0.25:
            record = self._random.choice(self._user_records[self._random.choice(self._live_user_ids)])
            self._start_task("erasures", self._erase_targets([], [record.index]))
        else:
            self._start_task("erasures", self._erase_targets(self._take_live_users(1), []))

    def _send_wave(self) -> None:
        if self._can_erase() and len(self._live_user_ids) > _MIN_LIVE_USERS:
            user_ids = [*self._take_live_users(self._random.randint(10, 50)), self._factory.create_user_id()]
            self._start_task("erasures", self._erase_targets(user_ids, []))

    async def _erase_targets(self, user_ids: list[str], record_indexes: list[int]) -> None:
        await self._follow_erasure(self._create_erasure(user_ids, record_indexes))

    def _create_erasure(self, user_ids: list[str], record_indexes: list[int]) -> Erasure:
        number = next(self._erasure_numbers)
        self._requested_user_ids += user_ids
        return self._history.add_event(Erasure(number=number, user_ids=user_ids, record_indexes=record_indexes))

    def _list_target_indexes(self, erasure: Erasure) -> list[int]:
        records = (record for user_id in erasure.user_ids for record in self._user_records[user_id])
        return erasure.record_indexes + [record.index for record in records]

    async def _follow_erasure(self, erasure: Erasure) -> None:
        """Repeat the request until it is durable, then poll the erasure until it is purged."""
        is_asynchronous = self._random.random() < 0.3
        # The loss of most disks can take a queued erasure with it, which the operator then sends again.
        while (await self._submit_until_durable(erasure, is_asynchronous)).state == "queued":
            if await self._wait_for_state(erasure.number, "acknowledged"):
                break
        indexes = self._list_target_indexes(erasure)
        self._unerased_indexes.difference_update(indexes)
        self._erased_indexes += indexes
        self._erased_user_ids += erasure.user_ids
        for url in self.clients.predictor_urls:
            self._send_prediction(url, indexes)
        if self._random.random() < 0.2:
            await self.clients.submit_erasure(self._select_gateway(), erasure, is_asynchronous)
        await self._wait_for_state(erasure.number, "purged")

    async def _submit_until_durable(self, erasure: Erasure, is_asynchronous: bool) -> ErasureInfo:
        while not (
            info := (await self.clients.submit_erasure(self._select_gateway(True), erasure, is_asynchronous)).info
        ):
            await asyncio.sleep(RETRY_DELAY_SECONDS)
        self._erasure_ids[erasure.number] = info.id
        return info

    async def _wait_for_state(self, number: int, state: str) -> bool:
        is_known = await self.clients.wait_for_state(self._select_gateway, number, self._erasure_ids[number], state)
        if state == "purged":
            self._purge_times[number] = time.monotonic()
        return is_known

    # The end of the run

    async def _wait_until_settled(self) -> ClusterStatus:
        while not ((status := await self._read_status()) and status.is_settled):
            await asyncio.sleep(RETRY_DELAY_SECONDS)
        return status

    async def _drain_writes(self) -> None:
        for task in self._pending_tasks["writes"]:
            task.cancel()
        for group in ("ingests", "erasures"):
            while self._pending_tasks[group]:
                await asyncio.wait(self._pending_tasks[group])
        for number in self._erasure_ids:
            await self._wait_for_state(number, "purged")
        while not await self._record_settled_state():
            await asyncio.sleep(RETRY_DELAY_SECONDS)

    async def _record_settled_state(self) -> bool:
        """Score every record and export every shard. Return whether the version stayed the same meanwhile."""
        version = (await self._wait_until_settled()).version
        rows = await export_rows(self.clients.sdk)
        for start in range(0, len(self.records), MAX_PREDICT_INPUTS - 1):
            indexes = [record.index for record in self.records[start : start + MAX_PREDICT_INPUTS - 1]]
            if (await self.clients.predict_records(None, [BASELINE_INDEX, *indexes])).version != version:
                return False
        self._history.add_event(Export(version=version, rows=rows))
        return True
