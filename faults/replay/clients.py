"""The clients of a run. One writer sends the records, so each model was trained on a prefix of its requests."""

import asyncio
import json
import random
import time
from collections import defaultdict
from datetime import UTC, datetime, timedelta
from typing import Any

import aiohttp
import msgspec
import pyarrow as pa

from expunge import AsyncClient
from expunge.errors import ExpungeError
from faults.replay.events import PROBE_TEXTS, Event, EventLog
from tests.support.machines import MachineCluster

FIRST_MAX_AGE_DAYS, SECOND_MAX_AGE_DAYS = 720, 360
# Records of these ages stay, expire under the second limit, and are refused under the first.
_AGE_RANGES = (range(1, 20), range(20, 300), range(450, 650), range(900, 1000))
_AGE_WEIGHTS = (70, 20, 8, 2)
_MAX_OPEN_ERASURES = 600
REQUEST_TIMEOUT_SECONDS = 10


class Clients:
    def __init__(self, cluster: MachineCluster, log: EventLog, seed: int, label_names: list[str]) -> None:
        self.is_running = True
        self.ensemble_names: list[str] = []
        # The highest version of any prediction.
        self.max_version = 0
        self.erasure_tasks: set[asyncio.Task[None]] = set()
        # The tokens of the texts and the user ids that a purge has covered.
        self.purged_tokens: set[str] = set()
        self.session = aiohttp.ClientSession(
            headers={"Authorization": f"Bearer {cluster.secrets.token}"},
            connector=aiohttp.TCPConnector(ssl=cluster.tls_context, limit=0),
        )
        self._cluster, self._log, self._label_names = cluster, log, label_names
        self._random = random.Random(seed)
        self._records: list[dict[str, Any]] = []
        self._user_records: dict[str, list[dict[str, Any]]] = defaultdict(list)
        self._purged_user_ids: list[str] = []
        self._unfetched_versions: set[tuple[str, int]] = set()
        self._seen_versions: set[tuple[str, int]] = set()

    async def send_request(
        self, path: str, body: object = None, node: str | None = None, role: str = "gateway", **headers: str
    ) -> Event:
        """The status is 0 after a connection error or a timeout. An Arrow reply becomes the list of its texts."""
        node = node or random.choice(list(self._cluster.nodes))
        return await self.send_to_url(self._cluster.get_url(node, role) + path, body, node, headers=headers)

    async def send_to_url(self, url: str, body: object, node: str, **options: Any) -> Event:
        start, method = time.monotonic(), "GET" if body is None else "POST"
        try:
            async with (
                asyncio.timeout(REQUEST_TIMEOUT_SECONDS),
                self.session.request(method, url, json=body, **options) as response,
            ):
                status, data = response.status, await response.read()
                is_arrow = "arrow" in response.content_type
                reply = pa.ipc.open_stream(data).read_all()["text"].to_pylist() if is_arrow else json.loads(data)
        except (aiohttp.ClientError, TimeoutError) as error:
            status, reply = 0, {"code": type(error).__name__}
        return {"start": start, "end": time.monotonic(), "node": node, "status": status, "reply": reply}

    async def repeat_request(self, path: str, body: object = None, **headers: str) -> Event:
        """Return the first reply that is final, with the `start` of the first attempt."""
        start = time.monotonic()
        while (event := await self.send_request(path, body, **headers))["status"] in (0, 429, 503):
            await asyncio.sleep(0.3)
        return event | {"start": start}

    def _create_record(self) -> dict[str, Any]:
        generator = self._random
        earlier, draw = generator.choice(self._records[-3000:]) if self._records else None, generator.random()
        if earlier and draw < 0.03:
            return earlier
        age = timedelta(days=generator.choice(generator.choices(_AGE_RANGES, _AGE_WEIGHTS)[0]))
        words = [f"word{generator.randrange(50)}" for _ in range(generator.randrange(1, 12))]
        record = {
            "user_id": earlier["user_id"] if earlier and draw < 0.5 else f"cnryu{generator.getrandbits(40):010x}",
            "record_id": f"m{len(self._records)}",
            "text": " ".join([f"cnryt{generator.getrandbits(40):010x}", *words]),
            "label": generator.randrange(2),
            "created_at": (datetime.now(UTC) - age).isoformat(),
        }
        if earlier and draw < 0.1:
            record |= {key: earlier[key] for key in ("record_id", "created_at")}
            record["revision"] = earlier.get("revision", 0) + 1
        if self._label_names:
            record["labels"] = {name: generator.choice([0, 1, None]) for name in self._label_names}
            record["weight"] = generator.choice([None, 0.25, 3])
        self._records.append(record)
        self._user_records[record["user_id"]].append(record)
        return record

    async def ingest_records(self, record_count: int) -> None:
        records = [self._create_record() for _ in range(record_count)]
        self._log.add_event("ingest", **await self.repeat_request("/v1/records", {"records": records}), records=records)

    async def run_ingest(self, records_per_second: float) -> None:
        while self.is_running:
            await self.ingest_records(record_count := self._random.choice([1, 5, 30, 100]))
            await asyncio.sleep(record_count / records_per_second)

    async def run_erasures(self, erasures_per_second: float, padding_id_count: int) -> None:
        while self.is_running:
            await asyncio.sleep(self._random.expovariate(erasures_per_second))
            draw = self._random.random()
            records = self._random.choices(self._records[-100 * (draw > 0.8) :], k=60 if draw < 0.01 else 1)
            if 0.1 < draw < 0.35:
                body = {"records": [{key: records[0][key] for key in ("user_id", "record_id")}]}
            else:
                body = {"user_ids": sorted({record["user_id"] for record in records})}
                body["user_ids"] += [f"unknown-{draw}-{index}" for index in range(padding_id_count * (draw < 0.05))]
            if len(self.erasure_tasks) < _MAX_OPEN_ERASURES:
                self.erasure_tasks.add(task := asyncio.create_task(self._follow_erasure(body)))
                task.add_done_callback(self.erasure_tasks.discard)

    async def _follow_erasure(self, body: dict[str, Any]) -> None:
        event = await self.repeat_request("/v1/erasures", body, Prefer="respond-async, wait=5")
        self._log.add_event("erasure", **event, body=body)
        erasure_id = event["reply"].get("id")
        while event["status"] in (200, 202) and (state := event["reply"]["state"]) != "purged":
            await asyncio.sleep(0 if state == "queued" else 2)
            query = "?wait=acknowledged&timeout_seconds=5" if state == "queued" else ""
            event = await self.repeat_request(f"/v1/erasures/{erasure_id}{query}")
            self._log.add_event("erasure_status", **event, id=erasure_id)
        if event["status"] == 200:
            self.purged_tokens.update(user_ids := body.get("user_ids", []))
            self._purged_user_ids += [user_id for user_id in user_ids if self._user_records[user_id]]
            records = [record for user_id in user_ids for record in self._user_records[user_id]]
            for key in body.get("records", []):
                records += [item for item in self._user_records[key["user_id"]] if key.items() <= item.items()]
            self.purged_tokens.update(record["text"].split()[0] for record in records)

    async def run_exports(self) -> None:
        while self.is_running:
            await asyncio.sleep(0.5)
            await self._export_user(self._random.choice(self._records[-500:])["user_id"])

    async def export_erased_users(self, node: str) -> None:
        """Ask the gateway of `node` for the users who were purged last, until cancelled."""
        while True:
            await asyncio.sleep(0.1)
            if self._purged_user_ids:
                await self._export_user(random.choice(self._purged_user_ids[-100:]), node)

    async def _export_user(self, user_id: str, node: str | None = None) -> None:
        event = await self.send_request("/v1/user-exports", {"user_id": user_id}, node)
        self._log.add_event("export", **event, user_id=user_id)

    async def run_predictions(self, node: str) -> None:
        """Send a few of PROBE_TEXTS in any order, without a version token, to the promoted ensemble or a named one."""
        while self.is_running:
            texts, name = random.sample(PROBE_TEXTS, random.randint(1, 4)), random.choice([None, *self.ensemble_names])
            body = {"texts": texts} | ({"ensemble": name} if name else {})
            self.record_prediction(await self.send_request("/v1/predict", body, node, "predictor"), texts, name)
            await asyncio.sleep(0.04)

    async def run_sdk_predictions(self) -> None:
        cluster = self._cluster
        urls = [cluster.get_url(name) for name in cluster.nodes]
        async with AsyncClient(urls, cluster.secrets.token, ca_file=cluster.ca_file, timeout_seconds=10) as client:
            while self.is_running:
                event: Event = {"start": time.monotonic(), "node": None}
                try:
                    event |= {"status": 200, "reply": msgspec.to_builtins(await client.predict(PROBE_TEXTS))}
                except ExpungeError as error:
                    event |= {"status": 0, "reply": {"code": error.code, "error": str(error)}}
                self.record_prediction(event, PROBE_TEXTS, None)
                await asyncio.sleep(0.04)

    def record_prediction(self, event: Event, texts: list[str], ensemble_name: str | None) -> None:
        self._log.add_event("prediction", **event, texts=texts, ensemble=ensemble_name)
        if event["status"] == 200:
            self.max_version = max(self.max_version, event["reply"]["version"])
            key = event["reply"]["ensemble"], event["reply"]["version"]
            if key not in self._seen_versions:
                self._seen_versions.add(key)
                self._unfetched_versions.add(key)

    async def run_version_lookups(self) -> None:
        async def fetch_version(name: str, version: int) -> None:
            event = await self.repeat_request(f"/v1/versions/{version}?ensemble={name}")
            self._log.add_event("version", **event, ensemble=name, version=version)

        while self.is_running or self._unfetched_versions:
            keys, self._unfetched_versions = self._unfetched_versions, set()
            await asyncio.gather(asyncio.sleep(1), *(fetch_version(*key) for key in keys))
