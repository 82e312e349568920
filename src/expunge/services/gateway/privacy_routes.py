"""The gateway's routes for receipts, previews, results and reports. User ids travel in bodies only."""

import asyncio
import math
import time
from datetime import UTC, datetime
from typing import Annotated

import msgspec
from msgspec import Meta, Struct
from starlette.requests import Request
from starlette.responses import Response

from expunge import api, protocol
from expunge.data.tombstones import TombstoneIndex
from expunge.errors import InvalidInputError, NotFoundError, UnavailableError
from expunge.formats import ErasureDetails, LedgerErasure
from expunge.privacy import receipts
from expunge.privacy.bodies import (
    DamagedIdList,
    ErasureReceipt,
    ErasureReport,
    Receipt,
    ReceiptKey,
    ReceiptRequest,
    SignedReceipt,
    UserIdList,
    UserMatches,
    VersionCheck,
)
from expunge.privacy.receipt_page import select_format_version
from expunge.privacy.reports import create_report
from expunge.privacy.signing import ReceiptSigner
from expunge.services.gateway.context import GatewayContext
from expunge.services.gateway.damaged_ids import find_damaged_ids
from expunge.services.gateway.erasure_requests import normalize_json_ids, normalize_targets
from expunge.services.gateway.http import Endpoint, create_json_response, decode_body, decode_query, read_body
from expunge.services.gateway.shards import ShardService
from expunge.services.gateway.user_matches import HashedUsers, PreviewService, hash_users, select_results
from expunge.services.gateway.versions import read_voters
from expunge.services.openapi import Contract

MAX_RECEIPT_REQUEST_BYTES = 64 * 1024


class ReportQuery(Struct, forbid_unknown_fields=True):
    since: Annotated[datetime, Meta(tz=True)] | None = None
    until: Annotated[datetime, Meta(tz=True)] | None = None


class PreviewQuery(Struct, forbid_unknown_fields=True):
    """Selects the shards whose index is `part_index` modulo `part_count`, so that gateways can share one preview."""

    part_index: Annotated[int, Meta(ge=0)] = 0
    part_count: Annotated[int, Meta(ge=1, le=4096)] = 1


class PrivacyRoutes:
    def __init__(self, context: GatewayContext, shards: ShardService) -> None:
        self._context = context
        self._previews = PreviewService(context, shards)
        self._signer = ReceiptSigner(bytes.fromhex(context.settings.secrets.receipt_key))

    def list_endpoints(self) -> list[Endpoint]:
        return [
            Endpoint("POST", "/v1/receipts", "erase", self.create_receipt, Contract(SignedReceipt, [ReceiptRequest])),
            Endpoint("GET", "/v1/receipt-key", "erase", self.get_receipt_key, Contract(ReceiptKey)),
            Endpoint(
                "POST",
                "/v1/erasure-previews",
                "erase",
                self.preview_erasure,
                Contract(UserMatches, [UserIdList], PreviewQuery),
            ),
            Endpoint(
                "POST", "/v1/erasures/{id}/results", "erase", self.get_results, Contract(UserMatches, [UserIdList])
            ),
            Endpoint(
                "POST",
                "/v1/damaged-id-searches",
                "erase",
                self.search_damaged_ids,
                Contract(DamagedIdList, [UserIdList]),
            ),
            Endpoint("GET", "/v1/erasure-report", "erase", self.get_report, Contract(ErasureReport, query=ReportQuery)),
        ]

    async def create_receipt(self, request: Request) -> Response:
        """Sign the current state of one erasure, or of every erasure that names one user."""
        body = decode_body(await read_body(request, MAX_RECEIPT_REQUEST_BYTES), ReceiptRequest)
        user_id = version_check = None
        if body.erasure_id is not None and body.user_id is None and body.check_version is None:
            erasure, details = await self._read_erasure(await self._read_tombstones(), body.erasure_id)
            erasures = [receipts.describe_erasure(erasure, details)]
        elif body.erasure_id is None and body.user_id is not None:
            id_type = self._context.ensemble.user_id_type
            (user_id,) = normalize_json_ids([body.user_id], id_type, "user_id", bool(body.verbatim_ids))
            erasures, version_check = await self._describe_user(user_id, body.check_version)
            if not body.verbatim_ids and await find_damaged_ids([user_id], self._context, self._previews):
                raise InvalidInputError(
                    "records remain under a damaged spelling of this id, which `expunge erase --dry-run` shows. Erase"
                    " them, or give --verbatim-ids (verbatim_ids in a request) if they are another user's"
                )
        else:
            raise InvalidInputError("give either erasure_id, or user_id and optionally check_version")
        receipt = Receipt(
            format_version=select_format_version(erasures),
            key_fingerprint=self._signer.key.key_fingerprint,
            issued_at=datetime.now(UTC),
            user_id=user_id,
            erasures=erasures,
            version_check=version_check,
            purge_meaning=receipts.PURGE_MEANINGS[self._context.settings.config.cluster.object_store],
            not_covered=list(receipts.NOT_COVERED),
        )
        return create_json_response(self._signer.sign_receipt(receipt))

    async def get_receipt_key(self, request: Request) -> Response:
        """Return the public key that verifies this cluster's receipts."""
        return create_json_response(self._signer.key)

    async def preview_erasure(self, request: Request) -> Response:
        """Count the records of each user. It erases nothing."""
        query = decode_query(request, PreviewQuery)
        if query.part_index >= query.part_count:
            raise InvalidInputError(f"part_index must be below part_count, {query.part_count}")
        users = await self._read_users(request)
        return create_json_response(await self._previews.preview_erasure(users, query.part_index, query.part_count))

    async def search_damaged_ids(self, request: Request) -> Response:
        """List the common damaged spellings of these ids, such as `7.0` for `7`, that still have records."""
        damaged_ids = await find_damaged_ids(await self._read_user_ids(request), self._context, self._previews)
        return create_json_response(DamagedIdList(damaged_ids))

    async def get_results(self, request: Request) -> Response:
        """Count the records that a retrained erasure removed of each of its users."""
        users = await self._read_users(request)
        tombstones = await self._read_tombstones()
        erasure, details = await self._read_erasure(tombstones, request.path_params["id"])
        return create_json_response(await asyncio.to_thread(select_results, users, erasure, details, tombstones))

    async def get_report(self, request: Request) -> Response:
        """Summarize the erasures that were received from `since` up to, but not including, `until`."""
        query, context = decode_query(request, ReportQuery), self._context
        start_time = query.since.timestamp() if query.since else -math.inf
        end_time = query.until.timestamp() if query.until else math.inf
        if start_time >= end_time:
            raise InvalidInputError("since must be before until")
        # An erasure moves from the leader to the ledger, so this order cannot miss it.
        unfinished = await context.leader.call(protocol.GetErasures(None))
        unix_time = time.time()
        finished = await context.ledger.list_erasure_statuses(start_time, end_time)
        cluster = msgspec.json.decode(await context.leader.call(protocol.GetClusterStatus()), type=api.ClusterStatus)
        statuses = {item.id: item for item in unfinished + finished if start_time <= item.received_at < end_time}
        interval_seconds = context.settings.config.training.audit_interval_seconds
        arguments = (list(statuses.values()), query.since, query.until, cluster, interval_seconds, unix_time)
        return create_json_response(await asyncio.to_thread(create_report, *arguments))

    async def _read_users(self, request: Request) -> HashedUsers:
        return await asyncio.to_thread(hash_users, await self._read_user_ids(request), self._context)

    async def _read_user_ids(self, request: Request) -> list[str]:
        body = await read_body(request, api.MAX_JSON_BODY_BYTES)

        def decode_user_ids() -> list[str]:
            id_list = decode_body(body, UserIdList)
            erasure_body = api.ErasureBody(tuple(id_list.user_ids), verbatim_ids=id_list.verbatim_ids)
            return normalize_targets(erasure_body, self._context.ensemble, 0).user_ids

        return await asyncio.to_thread(decode_user_ids)

    async def _read_tombstones(self) -> TombstoneIndex:
        return await self._context.tombstones.load_index(await self._context.leader.call(protocol.GetLedgerHead()))

    async def _read_erasure(self, tombstones: TombstoneIndex, erasure_id: str) -> tuple[LedgerErasure, ErasureDetails]:
        erasure = await asyncio.to_thread(tombstones.find_erasure, erasure_id)
        if erasure is None:
            raise NotFoundError("no erasure has this id")
        # An erasure moves from the leader to the ledger, so this order cannot miss it.
        details = await self._context.leader.call(protocol.GetErasureDetails(erasure_id))
        details = details or (await self._context.ledger.get_erasures([erasure_id])).get(erasure_id)
        if details is None:
            raise UnavailableError(f"neither the leader nor the ledger has the state of erasure {erasure_id}")
        return erasure, details

    async def _describe_user(
        self, user_id: str, version: int | None
    ) -> tuple[list[ErasureReceipt], VersionCheck | None]:
        # The voters are read first, so that the tombstones include every erasure that the version reflects.
        # Those of an earlier epoch are no evidence: a restore can renumber the erasures, or join two histories that
        # used the same version numbers.
        voters = None if version is None else await read_voters(self._context, version, includes_earlier_epochs=False)
        users, tombstones = hash_users([user_id], self._context), await self._read_tombstones()
        user_hash = users.hashes.tobytes()
        erasures, user_statuses = [], []
        for erasure_id in await asyncio.to_thread(tombstones.find_erasure_ids, user_hash):
            erasure, details = await self._read_erasure(tombstones, erasure_id)
            erasures.append(await asyncio.to_thread(receipts.describe_user_erasure, erasure, details, user_hash))
            if erasures[-1].scope == "user":
                user_statuses.append(details.status)
        if version is not None:
            shard_index = int(users.shard_indexes[0])
            return erasures, receipts.check_version(version, voters, shard_index, user_statuses, bool(erasures))
        if not erasures:
            raise NotFoundError("no erasure names this user; ids are compared exactly, including case and zeros")
        return erasures, None
