"""The gateway's routes for records, erasures, shards and the cluster's state."""

import asyncio
import contextlib
import dataclasses
import logging
import math
import re
import time
from datetime import date
from functools import partial
from typing import Annotated, Any, TypeVar

import msgspec
from msgspec import Meta, Struct
from msgspec.structs import asdict
from starlette.requests import Request
from starlette.responses import Response

from expunge import api, formats, protocol
from expunge.api import create_erasure_info
from expunge.catalog import get_ensemble_id, get_layouts, get_local_index
from expunge.config import TrainingSpecification
from expunge.data.records.extra_fields import merge_record_fields
from expunge.data.records.json_records import RecordsBody
from expunge.errors import InvalidInputError, NotFoundError, UnavailableError
from expunge.privacy.bodies import ArchiveCheck, ErasureIdList
from expunge.services.gateway.archive_checks import check_archived_erasures
from expunge.services.gateway.backups import BackupRoutes
from expunge.services.gateway.context import GatewayContext
from expunge.services.gateway.damaged_ids import DamagedIdSearch
from expunge.services.gateway.ensemble_routes import (
    MAX_BODY_BYTES,
    EnsembleQuery,
    EnsembleRoutes,
    fetch_requested_shard,
)
from expunge.services.gateway.erasure_items import ErasureItems, separate_erasure_items
from expunge.services.gateway.erasure_requests import ErasureTargets, normalize_targets
from expunge.services.gateway.erasures import ErasureService
from expunge.services.gateway.http import (
    Endpoint,
    cancel_on_disconnect,
    create_json_response,
    decode_body,
    decode_query,
    get_caller,
    read_body,
    wait_for_disconnect,
)
from expunge.services.gateway.ingest import MIN_THREAD_BYTES, Ingestor
from expunge.services.gateway.ingest_budget import IngestBudget, Reservation
from expunge.services.gateway.privacy_routes import PrivacyRoutes
from expunge.services.gateway.query_limiter import QueryLimiter
from expunge.services.gateway.quorum_routes import QuorumRoutes
from expunge.services.gateway.secrets_routes import SecretsRoutes
from expunge.services.gateway.shards import ShardService
from expunge.services.gateway.state_feed import StateFeed
from expunge.services.gateway.status import StatusQuery, create_status_response
from expunge.services.gateway.store_probe import PROBE_STORES_TIMEOUT_SECONDS
from expunge.services.gateway.versions import find_version_ensemble, read_voters
from expunge.services.gateway.worker_routes import WorkerRoutes
from expunge.services.openapi import Contract
from expunge.services.request_heads import parse_content_length

logger = logging.getLogger(__name__)

SPECIFICATION_TIMEOUT_SECONDS = 1
MAX_ARCHIVE_CHECK_BYTES = 128 * 1024
# `expunge export` sends this many at once. Each takes twice its size while it is built.
MAX_CONCURRENT_EXPORTS = 3
# With `respond-async`, the search for damaged ids ends this long after the request: deploy/nginx.conf waits 15 s.
ASYNC_REPLY_SECONDS = 14
# deploy/nginx.conf sends this header, because it repeats a 503 on other gateways.
PROBE_LEADER_HEADER = "Expunge-Probe-Leader"
PROBE_LEADER_TIMEOUT_SECONDS = 4
# RFC 7240: preferences are separated by commas, and a value may be quoted.
_PREFERRED_ASYNC = re.compile(r"(?:^|,)\s*respond-async\s*(?:[,;]|$)")
_PREFERRED_WAIT = re.compile(r'(?:^|[,;])\s*wait\s*=\s*"?([0-9]{1,6})')


class ErasureQuery(Struct, forbid_unknown_fields=True):
    wait: formats.ErasureState = "queued"
    timeout_seconds: Annotated[float, Meta(ge=0, le=30)] = 30


class FeedQuery(Struct, forbid_unknown_fields=True):
    cursor: str | None = None


class ItemQuery(Struct):
    # Apply the valid items, and answer for each, where one invalid item would refuse the request.
    per_item: bool = False


Value = TypeVar("Value")


class NodeQuery(Struct):
    # The removal is refused if the node has another disk than this `disk_id` of its status.
    disk_id: str | None = None


def _decode_header(request: Request, name: str, value_type: type[Value]) -> Value | None:
    if name not in request.headers:
        return None
    try:
        value = msgspec.convert(request.headers[name], value_type, strict=False)
        msgspec.msgpack.encode(value)  # An integer must fit the request to the leader.
    except (msgspec.ValidationError, OverflowError) as error:
        raise InvalidInputError(f"invalid header {name}: {error}") from None
    return value


_ERASURE_CONTRACT = Contract(
    api.ErasureInfo,
    [api.ErasureBody],
    ItemQuery,
    other_responses=[api.ErasureItemResults],
    headers={
        "Prefer": "`respond-async`, optionally with `wait=SECONDS`, allows the answer 202.",
        api.DEFER_ID_SEARCH_HEADER: "Leaves the search for damaged ids to the caller, if `needs_id_search` is true.",
    },
    other_statuses={202: "The erasure is durable and queued. This is no acknowledgment."},
)
_INGEST_CONTRACT = Contract(
    api.IngestResult,
    [RecordsBody, api.ARROW_CONTENT_TYPE],
    ItemQuery,
    headers={
        PROBE_LEADER_HEADER: f"For a proxy: gives 503 if no leader answers in {PROBE_LEADER_TIMEOUT_SECONDS} s,"
        f" or too few stores in {PROBE_STORES_TIMEOUT_SECONDS} s."
    },
)


def _answers_per_item(request: Request) -> bool:
    return bool(request.scope.get("query_string")) and decode_query(request, ItemQuery).per_item


class CoreRoutes:
    def __init__(self, context: GatewayContext) -> None:
        self._context = context
        self.damaged_ids = DamagedIdSearch(context)
        self.ingestor = Ingestor(
            context, self.damaged_ids.scan.record_signs, self.damaged_ids.erased_spellings.find_refused_rows
        )
        self._ingest_budget = IngestBudget(context.settings.memory_bytes)
        self.erasures = ErasureService(context)
        self.shards = ShardService(context)
        self.export_limiter = QueryLimiter("exports of shards", MAX_CONCURRENT_EXPORTS, context.settings.memory_bytes)

    def list_endpoints(self) -> list[Endpoint]:
        return [
            Endpoint("POST", "/v1/erasures", "erase", self.create_erasure, _ERASURE_CONTRACT),
            Endpoint(
                "GET",
                "/v1/erasures",
                "erase",
                self.list_erasure_changes,
                Contract(api.ErasureFeedPage, query=FeedQuery),
            ),
            Endpoint(
                "GET", "/v1/erasures/{id}", "erase", self.get_erasure, Contract(api.ErasureInfo, query=ErasureQuery)
            ),
            Endpoint(
                "POST", "/v1/archive-checks", "erase", self.check_archive, Contract(ArchiveCheck, [ErasureIdList])
            ),
            Endpoint("POST", "/v1/records", "ingest", self.ingest_records, _INGEST_CONTRACT),
            Endpoint("GET", "/v1/ingest-rules", "ingest", self.get_ingest_rules, Contract(api.IngestRules)),
            Endpoint(
                "GET",
                "/v1/specification",
                "ingest",
                self.get_specification,
                Contract(TrainingSpecification, query=EnsembleQuery),
            ),
            *WorkerRoutes(self._context).list_endpoints(),
            Endpoint("GET", "/v1/status", "monitor", self.get_status, Contract(api.ClusterStatus, query=StatusQuery)),
            Endpoint(
                "GET",
                "/v1/versions/{version:int}",
                "admin",
                self.get_version,
                Contract(api.VersionInfo, query=EnsembleQuery),
            ),
            Endpoint(
                "GET",
                "/v1/shards/{index:int}/records",
                "admin",
                cancel_on_disconnect(self.export_shard),
                Contract(api.ARROW_CONTENT_TYPE, query=EnsembleQuery),
            ),
            Endpoint(
                "POST",
                "/v1/shards/{index:int}/audit",
                "admin",
                self.audit_shard,
                Contract(api.AuditResult, query=EnsembleQuery),
            ),
            Endpoint(
                "DELETE",
                "/v1/nodes/{name}",
                "admin",
                self.remove_node,
                Contract(
                    api.RemovedNode,
                    query=NodeQuery,
                    headers={api.DRAIN_HEADER: "`true` removes only the current disk, unless the cluster needs it."},
                ),
            ),
            Endpoint(
                "POST",
                "/v1/retention/confirmation",
                "admin",
                self.confirm_retention,
                Contract(
                    api.RetentionStatus,
                    [api.RetentionConfirmation],
                    headers={api.SEEN_CUTOFF_HEADER: "Refuses to confirm a cutoff after this date."},
                ),
            ),
            Endpoint(
                "POST",
                "/v1/recovery/acceptance",
                "admin",
                self.accept_recovery,
                Contract(
                    api.RecoveryAcceptance,
                    headers={api.SEEN_VERSION_HEADER: "Refuses to accept a recovery after this version."},
                ),
            ),
            Endpoint("POST", "/v1/upgrade/finalization", "admin", self.finalize_upgrade, Contract(api.ClusterVersion)),
            *EnsembleRoutes(self._context).list_endpoints(),
            *QuorumRoutes(self._context).list_endpoints(),
            *SecretsRoutes(self._context).list_endpoints(),
            *PrivacyRoutes(self._context, self.shards, self.damaged_ids).list_endpoints(),
            # A slow download keeps its pin, so backups do not share their pins with exports and previews.
            *BackupRoutes(self._context, ShardService(self._context)).list_endpoints(),
        ]

    async def create_erasure(self, request: Request) -> Response:
        """Erase users or records. 200 is the acknowledgment."""
        received_time = time.monotonic()
        content_length = parse_content_length(request.headers.get("content-length", "").encode())
        announcement_id = self.erasures.announce_list(content_length)
        body = await read_body(request, api.MAX_JSON_BODY_BYTES)
        announcement_id = announcement_id or self.erasures.announce_list(len(body))  # It was chunked or compressed.
        ensemble, per_item = self._context.ensemble, _answers_per_item(request)
        caller_name = get_caller(request).name

        def decode_targets() -> tuple[ErasureTargets | None, ErasureItems | None]:
            items = separate_erasure_items(body, ensemble) if per_item else None
            valid_body = items.valid_body if items else decode_body(body, api.ErasureBody)
            return normalize_targets(valid_body, ensemble, received_time, caller_name) if valid_body else None, items

        targets, items = decode_targets() if len(body) < MIN_THREAD_BYTES else await asyncio.to_thread(decode_targets)
        if targets is None:
            assert items is not None
            return create_json_response(items.create_reply(None))
        targets = dataclasses.replace(targets, announcement_id=announcement_id) if announcement_id else targets
        preferences, timeout_seconds = ",".join(request.headers.getlist("prefer")).lower(), None
        if _PREFERRED_ASYNC.search(preferences):
            match = _PREFERRED_WAIT.search(preferences)
            timeout_seconds = int(match[1]) if match else 0
        user_ids, record_ids = ([], []) if targets.is_verbatim else (targets.user_ids, targets.record_ids)
        # Its answer does not depend on the erasure, so its read of the metadata store need not follow the erasure.
        search_check = asyncio.create_task(self.damaged_ids.needs_search(user_ids))
        try:
            status = await self.erasures.erase_targets(targets, timeout_seconds, partial(wait_for_disconnect, request))
            needs_search = await search_check
        finally:
            search_check.cancel()
        info = create_erasure_info(status)
        reply: Any = items.create_reply(info) if items else info
        if needs_search and api.DEFER_ID_SEARCH_HEADER in request.headers:
            reply = asdict(reply) | asdict(api.DeferredIdSearch(needs_id_search=True))
        elif needs_search:
            reply_time = math.inf if timeout_seconds is None else received_time + ASYNC_REPLY_SECONDS
            await self.damaged_ids.check_erasure(status.id, user_ids, reply_time - time.monotonic(), record_ids)
        response = create_json_response(reply, 202 if info.state == "queued" else 200)
        response.headers["Location"] = f"/v1/erasures/{info.id}"
        return response

    async def get_erasure(self, request: Request) -> Response:
        """Return an erasure, after waiting up to `timeout_seconds` for the state `wait`."""
        query = decode_query(request, ErasureQuery)
        status = await self.erasures.get_status(
            request.path_params["id"], query.wait, query.timeout_seconds, partial(wait_for_disconnect, request)
        )
        return create_json_response(create_erasure_info(status))

    async def list_erasure_changes(self, request: Request) -> Response:
        """Return the next changes of the erasures' states after `cursor`, each at least once."""
        context = self._context
        feed = StateFeed(
            context.leader, context.tombstones.load_index, self.erasures.fetch_statuses, context.tombstone_key
        )
        return create_json_response(await feed.read_page(decode_query(request, FeedQuery).cursor))

    async def check_archive(self, request: Request) -> Response:
        """Tell which of up to 1,000 erasures the ledger archive has, and which the cluster has lost."""
        erasure_ids = decode_body(await read_body(request, MAX_ARCHIVE_CHECK_BYTES), ErasureIdList).erasure_ids
        check = await check_archived_erasures(self._context.leader, self.erasures.fetch_statuses, erasure_ids)
        return create_json_response(check)

    async def ingest_records(self, request: Request) -> Response:
        """Store records durably, from JSON or from an Arrow IPC stream."""
        is_arrow = request.headers.get("content-type", "").lower().startswith(api.ARROW_CONTENT_TYPE)
        ensemble_count = len(self._context.catalog.ensembles)
        async with contextlib.aclosing(Reservation(self._ingest_budget, ensemble_count)) as reservation:
            max_bytes = api.MAX_ARROW_BODY_BYTES if is_arrow else api.MAX_JSON_BODY_BYTES
            body = await read_body(request, max_bytes, reservation.start_upload)
            await reservation.finish_upload(len(body))
            if PROBE_LEADER_HEADER in request.headers:
                await self._context.leader.call(protocol.ProbeLeader(), PROBE_LEADER_TIMEOUT_SECONDS)
                await self._context.probe_stores()
            ingestor, reserve_bytes = self.ingestor, reservation.reserve_bytes
            if _answers_per_item(request):
                result = await ingestor.ingest_items(body, is_arrow, reserve_bytes)
            else:
                result = await (ingestor.ingest_arrow(body, reserve_bytes) if is_arrow else ingestor.ingest_json(body))
        return create_json_response(result)

    async def get_ingest_rules(self, request: Request) -> Response:
        """Return the settings besides the specification that decide whether a record is valid."""
        with contextlib.suppress(UnavailableError):
            await self._context.fetch_catalog(SPECIFICATION_TIMEOUT_SECONDS)
        fields = merge_record_fields(self._context.ensemble, get_layouts(self._context.catalog.ensembles).values())
        has_retention = await self.ingestor.fetch_has_retention()
        rules = api.IngestRules(
            fields.user_id_pattern,
            has_retention,
            fields.label_names,
            fields.default_label_name,
            fields.extra_feature_count,
            tuple(await self.damaged_ids.erased_spellings.list_possible_signs()),
        )
        return create_json_response(rules)

    async def get_specification(self, request: Request) -> Response:
        """Return the training specification of an ensemble. Without a leader, the last known catalog applies."""
        with contextlib.suppress(UnavailableError):
            await self._context.fetch_catalog(SPECIFICATION_TIMEOUT_SECONDS)
        ensemble = self._context.catalog.get_ensemble(decode_query(request, EnsembleQuery).ensemble)
        return create_json_response(ensemble.specification)

    async def get_status(self, request: Request) -> Response:
        """Return the cluster's health and state. Without a leader, the 503 body also has `health` and `problems`."""
        query, is_admin = decode_query(request, StatusQuery), get_caller(request).has_scope("admin")
        return await create_status_response(self._context.leader, query, is_admin)

    async def get_version(self, request: Request) -> Response:
        """List an ensemble's voters in one of the last 100,000 versions."""
        version = request.path_params["version"]
        voters = await read_voters(self._context, version)
        if voters is None:
            raise NotFoundError("this version does not exist, or is older than the last 100,000")
        name = decode_query(request, EnsembleQuery).ensemble
        name, ensemble_id = await find_version_ensemble(self._context, version, voters, name)
        items = [
            api.Voter(get_local_index(index), voter.weights_digest.hex(), voter.erasure_sequence)
            for index, voter in voters.items()
            if get_ensemble_id(index) == ensemble_id
        ]
        return create_json_response(api.VersionInfo(version, items, name))

    async def export_shard(self, request: Request) -> Response:
        """Return the remaining records of a shard as an Arrow IPC stream."""
        ensemble, shard_index = await fetch_requested_shard(self._context, request)
        export_records = partial(self.shards.export_records, ensemble, shard_index)
        return await self.export_limiter.build_response(export_records, api.ARROW_CONTENT_TYPE)

    async def audit_shard(self, request: Request) -> Response:
        """Retrain a shard from nothing, and compare the result with the served weights."""
        _, shard_index = await fetch_requested_shard(self._context, request)
        return create_json_response(await self.shards.audit_shard(shard_index))

    async def confirm_retention(self, request: Request) -> Response:
        """Let the configured `max_age_days` take effect at the leader's current date."""
        body = decode_body(await read_body(request, MAX_BODY_BYTES), api.RetentionConfirmation)
        confirmation = protocol.ConfirmRetention(
            body.max_age_days, _decode_header(request, api.SEEN_CUTOFF_HEADER, date)
        )
        status = await self._context.submit_change(request, confirmation)
        return Response(status, media_type="application/json")

    async def accept_recovery(self, request: Request) -> Response:
        """Return the report of the last recovery, and clear its health problem."""
        seen_version = _decode_header(request, api.SEEN_VERSION_HEADER, int)
        acceptance = await self._context.submit_change(request, protocol.AcceptRecovery(seen_version))
        return Response(acceptance, media_type="application/json")

    async def finalize_upgrade(self, request: Request) -> Response:
        """Enable the formats of the release that every node and worker runs. No rollback is possible afterwards."""
        catalog = await self._context.submit_change(request, protocol.FinalizeUpgrade())
        return create_json_response(api.ClusterVersion(catalog.cluster_version))

    async def remove_node(self, request: Request) -> Response:
        """Declare a node's disk destroyed."""
        is_drain = bool(_decode_header(request, api.DRAIN_HEADER, bool))
        removal = protocol.RemoveNode(request.path_params["name"], decode_query(request, NodeQuery).disk_id, is_drain)
        await self._context.submit_change(request, removal)
        return create_json_response(api.RemovedNode(request.path_params["name"]))
