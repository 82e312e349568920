"""Collects the state of erasures from the leader and the ledger, and signs receipts of it."""

import asyncio
from collections.abc import Mapping, Sequence
from datetime import UTC, datetime

import pyarrow as pa

from expunge import protocol
from expunge.catalog import get_ensemble_id, get_layouts, get_local_index
from expunge.data.records.placement import compute_shard_indexes
from expunge.data.tombstones.index import TombstoneIndex, compute_user_hashes
from expunge.data.tombstones.listed_shards import LISTED_ENSEMBLE_ID
from expunge.errors import NotFoundError, UnavailableError
from expunge.formats import ErasureDetails, VoterRecord
from expunge.privacy.bodies import BaseReceipt, ErasureReceipt, Receipt, SignedReceipt, VersionCheck
from expunge.privacy.receipt_page import select_format_version
from expunge.privacy.receipts import LOST_COUNTS_NOTE, NOT_COVERED, PURGE_MEANINGS, ErasureOutcome, check_version
from expunge.privacy.signing import ReceiptSigner
from expunge.services.gateway.context import GatewayContext
from expunge.services.gateway.versions import read_voters
from expunge.services.leader_client import LeaderClient
from expunge.transport.secrets_file import watch_secrets

MAX_CONCURRENT_LOOKUPS = 256


async def read_unfinished_erasures(leader: LeaderClient, erasure_ids: list[str] | None) -> list[ErasureDetails]:
    """Return the erasures that the leader still holds, among `erasure_ids` or, for None, among all."""
    statuses = await leader.call(protocol.GetErasures(erasure_ids))
    erasures: list[ErasureDetails | None] = []
    for start in range(0, len(statuses), MAX_CONCURRENT_LOOKUPS):
        requests = [protocol.GetErasureDetails(item.id) for item in statuses[start : start + MAX_CONCURRENT_LOOKUPS]]
        erasures += await asyncio.gather(*map(leader.call, requests))
    return [details for details in erasures if details is not None]


class ReceiptIssuer:
    """User ids are canonical."""

    def __init__(self, context: GatewayContext) -> None:
        self._context = context
        self._get_signer = watch_secrets(context.settings).derive_value(
            lambda secrets: ReceiptSigner(bytes.fromhex(secrets.receipt_key))
        )

    async def issue_erasure_receipt(self, erasure_id: str) -> SignedReceipt:
        outcomes = await self.read_outcomes(await self.read_tombstones(), [erasure_id])
        return self._sign_receipt(None, [outcomes[erasure_id].describe_request()])

    async def issue_user_receipt(self, user_id: str, version: int | None) -> SignedReceipt:
        # The voters are read first, so that the tombstones include every erasure that the version reflects. Those of
        # an earlier epoch are no evidence: a restore can renumber the erasures, or join two histories that used the
        # same version numbers.
        voters = None if version is None else await read_voters(self._context, version, includes_earlier_epochs=False)
        (user_hash,) = self._hash_users([user_id])
        (outcomes,) = await self._read_user_outcomes([user_hash])
        parts = [outcome.describe_user(user_hash) for outcome in outcomes]
        if version is None:
            if not parts:
                raise NotFoundError("no erasure names this user; check the spelling of the id")
            return self._sign_receipt(user_id, parts)
        statuses = [item.details.status for item, part in zip(outcomes, parts, strict=True) if part.scope == "user"]
        check = check_version(
            version, voters, await self._find_oldest_voter(user_id, voters or {}), statuses, bool(parts)
        )
        return self._sign_receipt(user_id, parts, check)

    async def issue_user_receipts(self, user_ids: Sequence[str]) -> list[SignedReceipt | None]:
        """Return a receipt for each of `user_ids`, or None where no erasure names the user."""
        user_hashes = await asyncio.to_thread(self._hash_users, user_ids)
        outcome_lists = await self._read_user_outcomes(user_hashes)

        def sign_user_receipt(user_id: str, user_hash: bytes, outcomes: list[ErasureOutcome]) -> SignedReceipt | None:
            parts = [outcome.describe_user(user_hash) for outcome in outcomes]
            return self._sign_receipt(user_id, parts) if parts else None

        return await asyncio.to_thread(list, map(sign_user_receipt, user_ids, user_hashes, outcome_lists))

    async def read_tombstones(self) -> TombstoneIndex:
        await self._context.fetch_catalog()  # A receipt names its bases.
        return await self._context.tombstones.load_index(await self._context.leader.call(protocol.GetLedgerHead()))

    async def read_outcomes(self, tombstones: TombstoneIndex, erasure_ids: list[str]) -> dict[str, ErasureOutcome]:
        # An erasure moves from the leader to the ledger, so this order cannot miss it.
        details = {item.status.id: item for item in await read_unfinished_erasures(self._context.leader, erasure_ids)}
        details |= await self._context.ledger.get_erasures([key for key in erasure_ids if key not in details])

        def create_outcome(erasure_id: str) -> ErasureOutcome:
            erasure = tombstones.find_erasure(erasure_id)
            if erasure is None:
                raise NotFoundError("no erasure has this id")
            if erasure_id not in details:
                raise UnavailableError(f"neither the leader nor the ledger has the state of erasure {erasure_id}")
            return ErasureOutcome(erasure, details[erasure_id], tombstones.key)

        return await asyncio.to_thread(lambda: {erasure_id: create_outcome(erasure_id) for erasure_id in erasure_ids})

    def _hash_users(self, user_ids: Sequence[str]) -> list[bytes]:
        hashes = compute_user_hashes(pa.array(user_ids, pa.large_string()), self._context.tombstone_key)
        return [row.tobytes() for row in hashes]

    async def _find_oldest_voter(self, user_id: str, voters: Mapping[int, VoterRecord]) -> int:
        """Return the shard with the lowest erasure sequence among the `voters` that can hold the user, or else -1.

        The layout of a deleted ensemble is known only if the ledger lists its shards. Otherwise any of them can.
        """
        column = pa.array([user_id], pa.large_string())
        layouts = {
            LISTED_ENSEMBLE_ID: self._context.ensemble,
            **get_layouts((await self._context.fetch_catalog()).ensembles),
        }
        local_indexes = {key: int(compute_shard_indexes(column, layout)[0]) for key, layout in layouts.items()}
        candidates = [
            index for index in voters if local_indexes.get(get_ensemble_id(index)) in (None, get_local_index(index))
        ]
        return min(candidates, key=lambda index: voters[index].erasure_sequence, default=-1)

    async def _read_user_outcomes(self, user_hashes: Sequence[bytes]) -> list[list[ErasureOutcome]]:
        """Return the erasures that name each user, oldest first. An erasure of many users is read once."""
        tombstones = await self.read_tombstones()
        id_lists = await asyncio.to_thread(list, map(tombstones.find_erasure_ids, user_hashes))
        outcomes = await self.read_outcomes(tombstones, list({key for keys in id_lists for key in keys}))
        return [[outcomes[key] for key in keys] for keys in id_lists]

    def _sign_receipt(
        self, user_id: str | None, erasures: list[ErasureReceipt], version_check: VersionCheck | None = None
    ) -> SignedReceipt:
        has_lost_counts = any(erasure.has_lost_counts() for erasure in erasures)
        bases = tuple(
            BaseReceipt(ensemble.name, str(model.options["base"]), model.base_digest)
            for ensemble in self._context.catalog.ensembles
            if (model := ensemble.specification.model).base_digest
        )
        signer = self._get_signer()
        receipt = Receipt(
            format_version=select_format_version(erasures, bases, self._context.catalog.cluster_version),
            key_fingerprint=signer.key.key_fingerprint,
            issued_at=datetime.now(UTC),
            user_id=user_id,
            erasures=erasures,
            version_check=version_check,
            purge_meaning=PURGE_MEANINGS[self._context.settings.config.cluster.object_store],
            not_covered=[*NOT_COVERED, LOST_COUNTS_NOTE] if has_lost_counts else list(NOT_COVERED),
            bases=bases,
        )
        return signer.sign_receipt(receipt)
