"""Finds the ids whose user has been erased under another valid spelling, as `15035550143` after `+15035550143`.

Ingest refuses their records. It does not suppress them, because the id may be another user's.
"""

import asyncio
import math
import time

import msgspec
import numpy as np
import pyarrow as pa

from expunge.data.records.arrow_records import VERBATIM_METADATA
from expunge.data.records.id_repairs import list_sigma_spellings, toggle_sign
from expunge.data.records.json_strings import decode_replacing_surrogates
from expunge.data.records.spellings import find_respellable_ids, may_have_phone_number
from expunge.data.tombstones.index import compute_user_hashes
from expunge.errors import UnavailableError
from expunge.protocol import GetLedgerHead
from expunge.services.gateway.context import GatewayContext
from expunge.services.gateway.id_scan import SIGN_KEYS, IdScan, StoredSigns

# For this long, an ingest may miss the cluster's first number with a sign, if another gateway has stored it.
MAX_SIGN_AGE_SECONDS = 1
SIGN_TIMEOUT_SECONDS = 1
SCAN_TIMEOUT_SECONDS = 10


class _Options(msgspec.Struct):
    verbatim_ids: bool | None = None


class ErasedSpellingCheck:
    def __init__(self, context: GatewayContext, scan: IdScan) -> None:
        self._context = context
        self._scan = scan
        self._signs = StoredSigns(0, frozenset(), is_complete=True)
        self._read_time = -math.inf

    async def fetch_signs(self, max_age_seconds: float = 0) -> frozenset[str]:
        """Return the signs of the phone numbers that may have been stored."""
        if self._scan.tracks_signs and (now := time.monotonic()) >= self._read_time + max_age_seconds:
            self._signs, self._read_time = await self._scan.read_signs(), now
        return self._signs.signs | self._scan.get_written_signs()

    async def list_possible_signs(self) -> list[str]:
        """Like `fetch_signs`, but return every sign if the metadata store does not answer."""
        try:
            async with asyncio.timeout(SIGN_TIMEOUT_SECONDS):
                return sorted(await self.fetch_signs())
        except (UnavailableError, TimeoutError):
            return sorted(SIGN_KEYS)

    async def find_refused_rows(self, records: pa.Table, body: bytes, is_arrow: bool) -> np.ndarray:
        """Apply `find_rows` to the valid `records` of the request `body`, unless that has `verbatim_ids`."""
        rows = await self._find_candidate_rows(records["user_id"], MAX_SIGN_AGE_SECONDS)
        if not len(rows) or await asyncio.to_thread(_has_verbatim_ids, body, is_arrow):
            return rows[:0]
        return await self._confirm_rows(records["user_id"], rows)

    async def find_rows(self, user_ids: pa.Array | pa.ChunkedArray) -> np.ndarray:
        """Return the indexes of the canonical `user_ids` that have no tombstone, while another spelling has one."""
        rows = await self._find_candidate_rows(user_ids)
        return await self._confirm_rows(user_ids, rows) if len(rows) else rows

    async def _confirm_rows(self, user_ids: pa.Array | pa.ChunkedArray, rows: np.ndarray) -> np.ndarray:
        """Every sign counts until the scan after a recovery has finished, so a refusal waits for that scan."""
        if not self._signs.is_complete:
            try:
                async with asyncio.timeout(SCAN_TIMEOUT_SECONDS):
                    await self._scan.wait_for_result(self._signs.epoch)
            except TimeoutError:
                raise UnavailableError(f"the scan of the stored ids is unfinished: {SCAN_TIMEOUT_SECONDS=}") from None
        return rows.take(await self._find_candidate_rows(user_ids.take(rows)))

    async def _find_candidate_rows(
        self, user_ids: pa.Array | pa.ChunkedArray, max_sign_age_seconds: float = 0
    ) -> np.ndarray:
        context = self._context
        signs = await self.fetch_signs(max_sign_age_seconds) if may_have_phone_number(user_ids) else ()
        if not len(rows := find_respellable_ids(user_ids, context.ensemble.user_id_type, signs)):
            return rows
        head = await context.leader.call(GetLedgerHead())
        tombstones = await context.tombstones.load_index(head)

        def match_erased_ids(ids: list[str]) -> np.ndarray:
            hashes = compute_user_hashes(pa.array(ids, pa.large_string()), context.tombstone_key)
            return ~tombstones.match_records(hashes, None, head.sequence).create_remaining_mask(len(ids))

        def select_rows() -> np.ndarray:
            ids = user_ids.take(rows).to_pylist()
            spellings = {text: [toggle_sign(text) or text, *list_sigma_spellings(text)] for text in set(ids)}
            texts = list(set(ids).union(*spellings.values()))
            erased_ids = {text for text, is_erased in zip(texts, match_erased_ids(texts), strict=True) if is_erased}
            return rows[[text not in erased_ids and not erased_ids.isdisjoint(spellings[text]) for text in ids]]

        return await asyncio.to_thread(select_rows)


def _has_verbatim_ids(body: bytes, is_arrow: bool) -> bool:
    if is_arrow:
        return bool(VERBATIM_METADATA.items() <= (pa.ipc.open_stream(body).schema.metadata or {}).items())
    return bool(decode_replacing_surrogates(msgspec.json.Decoder(_Options).decode, body).verbatim_ids)
