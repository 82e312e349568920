"""The gateway's routes for receipts, previews, results, reports and access requests. User ids travel in bodies only."""

import asyncio
import contextlib
import dataclasses
import ipaddress
import logging
import math
import time
from collections import Counter
from collections.abc import Callable
from datetime import datetime
from functools import partial
from typing import Annotated, TypeVar

import msgspec
import pyarrow as pa
from blake3 import blake3
from msgspec import Meta, Struct
from starlette.requests import Request
from starlette.responses import Response

from expunge import api, protocol
from expunge.data.records.arrow_records import encode_arrow_records
from expunge.data.records.schema import concatenate_records, get_record_schema, select_record_columns
from expunge.data.tombstones.history import count_repeated_tombstones
from expunge.errors import InvalidInputError, NotFoundError
from expunge.formats import ErasureStatus
from expunge.privacy.bodies import (
    MAX_RECEIPT_USERS,
    CanonicalIdList,
    ConflictList,
    DamagedIdList,
    ErasurePreview,
    ErasureReport,
    IdIndexList,
    ReceiptKey,
    ReceiptRequest,
    RecordKeyList,
    SignedReceipt,
    TargetList,
    UserIdList,
    UserMatches,
    UserReceipts,
    UserRequest,
)
from expunge.privacy.reports import create_report
from expunge.privacy.signing import describe_public_keys
from expunge.services.gateway.context import GatewayContext
from expunge.services.gateway.damaged_ids import DamagedIdSearch
from expunge.services.gateway.erasure_requests import (
    ErasureTargets,
    list_canonical_ids,
    normalize_targets,
    normalize_user_ids,
)
from expunge.services.gateway.http import (
    Endpoint,
    cancel_on_disconnect,
    create_json_response,
    decode_body,
    decode_query,
    get_caller,
    read_body,
)
from expunge.services.gateway.ingest import MIN_THREAD_BYTES
from expunge.services.gateway.query_limiter import QueryLimiter
from expunge.services.gateway.receipt_issuer import ReceiptIssuer
from expunge.services.gateway.shards import ShardService
from expunge.services.gateway.user_matches import HashedUsers, UserReader, hash_users, select_results
from expunge.services.openapi import Contract
from expunge.transport.secrets_file import watch_secrets

logger = logging.getLogger(__name__)

Result = TypeVar("Result")

MAX_USER_REQUEST_BYTES = 64 * 1024
# Of each kind of query. Those that hold the GIL gain nothing from more, and ingests and erasures share their executor.
MAX_CONCURRENT_QUERIES = 2


class ReportQuery(Struct, forbid_unknown_fields=True):
    since: Annotated[datetime, Meta(tz=True)] | None = None
    until: Annotated[datetime, Meta(tz=True)] | None = None


class PreviewQuery(Struct, forbid_unknown_fields=True):
    """Selects the shards whose index is `part_index` modulo `part_count`, so that gateways can share one preview."""

    part_index: Annotated[int, Meta(ge=0)] = 0
    part_count: Annotated[int, Meta(ge=1, le=4096)] = 1


class PrivacyRoutes:
    def __init__(self, context: GatewayContext, shards: ShardService, search: DamagedIdSearch) -> None:
        self._context = context
        self._search = search
        self._shards = shards
        self._previews = UserReader(context, shards)
        # An access request does not queue behind a long preview.
        self._exports = UserReader(context, shards)
        self._issuer = ReceiptIssuer(context)
        memory_bytes = context.settings.memory_bytes
        self._export_limiter = QueryLimiter("exports of users", MAX_CONCURRENT_QUERIES, memory_bytes)
        self._report_limiter = QueryLimiter("receipts, results and reports", MAX_CONCURRENT_QUERIES, memory_bytes)
        self._list_limiter = QueryLimiter("lists of ids", MAX_CONCURRENT_QUERIES, memory_bytes)
        self._get_public_keys = watch_secrets(context.settings).derive_value(describe_public_keys)

    def list_endpoints(self) -> list[Endpoint]:
        endpoints = [
            Endpoint("POST", "/v1/receipts", "erase", self.create_receipt, Contract(SignedReceipt, [ReceiptRequest])),
            Endpoint(
                "POST", "/v1/user-receipts", "erase", self.create_user_receipts, Contract(UserReceipts, [UserIdList])
            ),
            Endpoint(
                "POST", "/v1/user-exports", "export", self.export_user, Contract(api.ARROW_CONTENT_TYPE, [UserRequest])
            ),
            Endpoint(
                "POST", "/v1/conflict-searches", "export", self.search_conflicts, Contract(ConflictList, [UserRequest])
            ),
            Endpoint("GET", "/v1/receipt-key", "erase", self.get_receipt_key, Contract(ReceiptKey)),
            Endpoint(
                "POST",
                "/v1/erasure-previews",
                "erase",
                self.preview_erasure,
                Contract(ErasurePreview, [UserIdList], PreviewQuery),
            ),
            Endpoint(
                "POST", "/v1/erasures/{id}/results", "erase", self.get_results, Contract(UserMatches, [UserIdList])
            ),
            Endpoint(
                "POST",
                "/v1/damaged-id-searches",
                "erase",
                self.search_damaged_ids,
                Contract(DamagedIdList, [TargetList]),
            ),
            Endpoint(
                "POST", "/v1/record-previews", "erase", self.preview_records, Contract(UserMatches, [RecordKeyList])
            ),
            Endpoint(
                "POST",
                "/v1/erased-spelling-searches",
                "ingest",
                self.search_erased_spellings,
                Contract(IdIndexList, [UserIdList]),
            ),
            Endpoint("POST", "/v1/id-checks", "erase", self.check_ids, Contract(CanonicalIdList, [UserIdList])),
            Endpoint("GET", "/v1/erasure-report", "erase", self.get_report, Contract(ErasureReport, query=ReportQuery)),
        ]
        return [dataclasses.replace(item, handler=cancel_on_disconnect(item.handler)) for item in endpoints]

    async def create_receipt(self, request: Request) -> Response:
        """Sign the current state of one erasure, or of every erasure that names one user."""
        body = decode_body(await read_body(request, MAX_USER_REQUEST_BYTES), ReceiptRequest)
        if body.erasure_id is not None and body.user_id is None and body.check_version is None:
            return create_json_response(await self._issuer.issue_erasure_receipt(body.erasure_id))
        if body.erasure_id is not None or body.user_id is None:
            raise InvalidInputError("give either erasure_id, or user_id and optionally check_version")
        user_id = self._normalize_user_id(body.user_id, body.verbatim_ids)
        signed = await self._issuer.issue_user_receipt(user_id, body.check_version)
        if not body.verbatim_ids:
            await self._check_damaged_spellings([user_id])
        return create_json_response(signed)

    async def create_user_receipts(self, request: Request) -> Response:
        """Sign a separate receipt for each of up to 20,000 users."""

        def decode_user_ids(body: bytes) -> tuple[list[str], bool]:
            id_list = decode_body(body, UserIdList)
            if (user_count := len(id_list.user_ids)) > MAX_RECEIPT_USERS:
                raise InvalidInputError(f"user_ids must hold at most {MAX_RECEIPT_USERS} items, not {user_count}")
            return self._normalize_id_list(id_list), bool(id_list.verbatim_ids)

        async def encode_receipts() -> memoryview:
            return memoryview(msgspec.json.encode(UserReceipts(await self._issuer.issue_user_receipts(user_ids))))

        user_ids, is_verbatim = await self._read_list(request, decode_user_ids)
        if not is_verbatim:
            await self._check_damaged_spellings(user_ids)
        await self._context.fetch_catalog()  # Without a leader, a queued request would get 429 in place of 503.
        return await self._report_limiter.build_response(encode_receipts, "application/json")

    async def get_receipt_key(self, request: Request) -> Response:
        """Return the public keys that verify this cluster's receipts."""
        return create_json_response(self._get_public_keys())

    async def export_user(self, request: Request) -> Response:
        """Return the remaining records of one user as an Arrow IPC stream."""
        user_id, is_verbatim = await self._read_user_id(request)
        if not is_verbatim and (damaged_ids := await self._search.find_damaged_ids([user_id])):
            raise InvalidInputError(
                f"the export would omit {sum(item.record_count for item in damaged_ids):,} records under a damaged"
                " spelling of the id, which `expunge erase --dry-run` shows. Export the id and each of those spellings"
                " with --verbatim-ids (verbatim_ids in a request)"
            )
        encode_records = partial(self._encode_user_records, await self._hash_user(user_id), describe_caller(request))
        return await self._export_limiter.build_response(encode_records, api.ARROW_CONTENT_TYPE)

    async def _encode_user_records(self, users: HashedUsers, caller_fields: dict[str, str | None]) -> memoryview:
        context, schema = self._context, get_record_schema(self._context.ensemble)
        tables = await self._exports.read_records(users, [*schema.names, "revision"])
        audit_fields = {
            # The user's hash is keyed. Hashing it again keeps the log from being joined with the ledger.
            "user_pseudonym": blake3(users.hashes.tobytes(), derive_key_context="expunge access log").hexdigest(8),
            "record_count": sum(map(len, tables)),
            **caller_fields,
        }
        logger.info("exported the records of a user", extra=audit_fields)

        def encode_records() -> memoryview:
            records = (select_record_columns(table, context.ensemble) for table in tables)
            return encode_arrow_records(concatenate_records([schema.empty_table(), *records]).sort_by("created_at"))

        return await self._shards.run_reader(lambda _: encode_records())

    async def search_conflicts(self, request: Request) -> Response:
        """List the ids for which one user has several different records. It returns no content of a record."""
        user_id, _ = await self._read_user_id(request)
        read_records = partial(self._exports.read_records, await self._hash_user(user_id), ["record_id"])
        tables = await self._export_limiter.run_query(read_records)
        counts = Counter(record_id for table in tables for record_id in table["record_id"].drop_null().to_pylist())
        return create_json_response(ConflictList([record_id for record_id, count in counts.items() if count > 1]))

    async def preview_erasure(self, request: Request) -> Response:
        """Count the records of each user. It erases nothing."""
        query = decode_query(request, PreviewQuery)
        if query.part_index >= query.part_count:
            raise InvalidInputError(f"part_index must be below part_count, {query.part_count}")
        users = await self._read_users(request)
        matches = await self._previews.preview_erasure(users, query.part_index, query.part_count)
        return create_json_response(ErasurePreview(**msgspec.structs.asdict(matches), ensemble_id=users.ensemble.id))

    async def check_ids(self, request: Request) -> Response:
        """Return the canonical spelling of each user id, or null if it is invalid. It reads no record."""

        def decode_canonical_ids(body: bytes) -> CanonicalIdList:
            id_list = decode_body(body, UserIdList)
            if (id_count := len(id_list.user_ids)) > api.MAX_ERASURE_IDS:
                raise InvalidInputError(f"user_ids must hold at most {api.MAX_ERASURE_IDS} items, not {id_count}")
            ensemble = self._context.ensemble
            return CanonicalIdList(list_canonical_ids(id_list.user_ids, ensemble, bool(id_list.verbatim_ids)))

        return create_json_response(await self._read_list(request, decode_canonical_ids))

    async def search_damaged_ids(self, request: Request) -> Response:
        """List the damaged spellings of these ids, such as `7.0` for `7`, that still have records."""

        def decode_targets(body: bytes) -> ErasureTargets | None:
            targets = decode_body(body, TargetList)
            return self._normalize_target_list(targets) if targets.user_ids or targets.records else None

        # After an erasure of records, a client of 0.8.0 sends no id.
        if (targets := await self._read_list(request, decode_targets)) is None:
            return create_json_response(DamagedIdList([]))
        damaged_ids = await self._search.find_uncovered_ids(targets.user_ids, targets.record_ids)
        return create_json_response(DamagedIdList(damaged_ids))

    async def search_erased_spellings(self, request: Request) -> Response:
        """List the ids that ingest refuses because their other spelling is erased. It reads no record."""
        user_ids = pa.array(await self._read_list(request, self._decode_user_ids), pa.large_string())
        return create_json_response(IdIndexList((await self._search.erased_spellings.find_rows(user_ids)).tolist()))

    async def preview_records(self, request: Request) -> Response:
        """Count the stored records with each of these ids. It erases nothing."""

        def decode_targets(body: bytes) -> ErasureTargets:
            keys = decode_body(body, RecordKeyList)
            return self._normalize_target_list(TargetList([], keys.records, keys.verbatim_ids))

        targets = await self._read_list(request, decode_targets)
        record_ids = list(filter(None, targets.record_ids))
        return create_json_response(await self._previews.preview_records(targets.user_ids, record_ids))

    async def get_results(self, request: Request) -> Response:
        """Count the records that a retrained erasure removed of each of its users."""
        users = await self._read_users(request)

        async def count_results() -> UserMatches:
            tombstones = await self._issuer.read_tombstones()
            (outcome,) = (await self._issuer.read_outcomes(tombstones, [request.path_params["id"]])).values()
            return await asyncio.to_thread(select_results, users, outcome.erasure, outcome.details, tombstones)

        return create_json_response(await self._report_limiter.run_query(count_results))

    async def get_report(self, request: Request) -> Response:
        """Summarize the erasures that were received from `since` up to, but not including, `until`."""
        query = decode_query(request, ReportQuery)
        start_time = query.since.timestamp() if query.since else -math.inf
        end_time = query.until.timestamp() if query.until else math.inf
        if start_time >= end_time:
            raise InvalidInputError("since must be before until")
        await self._context.fetch_catalog()  # Without a leader, a queued request would get 429 in place of 503.
        report = await self._report_limiter.run_query(partial(self._create_report, query, start_time, end_time))
        return create_json_response(report)

    async def _create_report(self, query: ReportQuery, start_time: float, end_time: float) -> ErasureReport:
        context = self._context
        # An erasure moves from the leader to the ledger, so this order cannot miss it.
        unfinished = await context.leader.call(protocol.GetErasures(None))
        unix_time = time.time()
        await context.check_ledger()
        finished = await context.ledger.list_erasure_statuses(start_time, end_time)
        cluster = await self._fetch_status(None)
        others = []
        for name in (item.name for item in cluster.ensembles if item.name != cluster.ensemble):
            with contextlib.suppress(NotFoundError):  # The ensemble was deleted after `cluster` listed it.
                others.append(await self._fetch_status(name))
        all_statuses = sorted(unfinished + finished, key=ErasureStatus.get_precedence)
        statuses = {item.id: item for item in all_statuses if start_time <= item.received_at < end_time}
        interval_seconds = context.settings.config.training.audit_interval_seconds
        arguments = (list(statuses.values()), query.since, query.until, cluster, interval_seconds, unix_time, others)
        repeated_counts = await self._count_repeated_ids([status.sequence for status in statuses.values()])
        return await asyncio.to_thread(create_report, *arguments, repeated_counts)

    async def _count_repeated_ids(self, sequences: list[int]) -> dict[str, int]:
        if not sequences:
            return {}
        tombstones = await self._issuer.read_tombstones()
        return await asyncio.to_thread(count_repeated_tombstones, tombstones, min(sequences) - 1, max(sequences))

    async def _fetch_status(self, ensemble_name: str | None) -> api.ClusterStatus:
        data = await self._context.leader.call(protocol.GetClusterStatus(ensemble_name))
        return msgspec.json.decode(data, type=api.ClusterStatus)

    async def _read_user_id(self, request: Request) -> tuple[str, bool]:
        """Return the canonical id, and whether the request has `verbatim_ids`."""
        body = decode_body(await read_body(request, MAX_USER_REQUEST_BYTES), UserRequest)
        return self._normalize_user_id(body.user_id, body.verbatim_ids), bool(body.verbatim_ids)

    async def _hash_user(self, user_id: str) -> HashedUsers:
        return hash_users([user_id], self._context, await self._context.fetch_ensemble())

    async def _read_list(self, request: Request, decode: Callable[[bytes], Result]) -> Result:
        """Return `decode` of the body. A short list does not wait for the long ones."""
        body = await read_body(request, api.MAX_JSON_BODY_BYTES)
        run_decode = partial(asyncio.to_thread, partial(decode, body))
        return await (run_decode() if len(body) < MIN_THREAD_BYTES else self._list_limiter.run_query(run_decode))

    async def _read_users(self, request: Request) -> HashedUsers:
        user_ids, context = await self._read_list(request, self._decode_user_ids), self._context
        return await asyncio.to_thread(hash_users, user_ids, context, await context.fetch_ensemble())

    def _decode_user_ids(self, body: bytes) -> list[str]:
        return self._normalize_id_list(decode_body(body, UserIdList))

    def _normalize_id_list(self, id_list: UserIdList) -> list[str]:
        return self._normalize_target_list(TargetList(id_list.user_ids, [], id_list.verbatim_ids)).user_ids

    def _normalize_target_list(self, targets: TargetList) -> ErasureTargets:
        body = api.ErasureBody(tuple(targets.user_ids), tuple(targets.records), targets.verbatim_ids)
        return normalize_targets(body, self._context.ensemble, 0)

    def _normalize_user_id(self, user_id: str | int, verbatim_ids: bool | None) -> str:
        return normalize_user_ids([user_id], self._context.ensemble, "user_id", bool(verbatim_ids))[0]

    async def _check_damaged_spellings(self, user_ids: list[str]) -> None:
        if await self._search.find_damaged_ids(user_ids):
            raise InvalidInputError(
                "records remain under a damaged spelling of a given id, which `expunge erase --dry-run` shows. Erase"
                " them, or give --verbatim-ids (verbatim_ids in a request) if they are another user's"
            )


def describe_caller(request: Request) -> dict[str, str | None]:
    """Return the fields of a log line that identify who has read data about users."""
    return {
        "token_name": get_caller(request).name,
        "token_scope": ",".join(get_caller(request).scopes),
        "client_address": request.client.host if request.client else None,
        "forwarded_for": _parse_forwarded_address(request),
    }


def _parse_forwarded_address(request: Request) -> str | None:
    """Return the last address of X-Forwarded-For, which the nearest proxy sets. No other text may reach the log."""
    value = ",".join(request.headers.getlist("x-forwarded-for")).rpartition(",")[2]
    try:
        return str(ipaddress.ip_address(value.partition("%")[0].strip()))
    except ValueError:
        return None
