"""The SDK's predictions, ingests, erasures and receipts. `Client` runs these coroutines on a background thread."""

import asyncio
import functools
import os
from collections.abc import AsyncIterator, Iterable, Iterator, Sequence
from datetime import UTC, datetime
from typing import BinaryIO, Generic, NamedTuple, Self, TypeVar
from urllib.parse import quote, urlencode

import msgspec
from msgspec.structs import replace

from expunge.api import (
    ARROW_CONTENT_TYPE,
    DEFER_ID_SEARCH_HEADER,
    DeferredIdSearch,
    ErasureFeedPage,
    ErasureInfo,
    ErasureItemResults,
    IngestResult,
    IngestRules,
    ItemResult,
    Prediction,
)
from expunge.client.administration import AdministrationClient
from expunge.client.bodies import (
    ErasureItemBody,
    Id,
    ItemEncoder,
    Record,
    RecordChunk,
    convert_record_keys,
    convert_user_ids,
    encode_erasure_body,
    encode_id_body,
    encode_prediction_body,
    encode_receipt_request,
    encode_record,
    encode_record_chunks,
    encode_search_body,
    encode_user_ids,
    encode_user_request,
    select_accepted_items,
    split_record_chunk,
)
from expunge.client.endpoints import parse_urls
from expunge.client.gateways import GatewayReply, Gateways
from expunge.client.predictors import Predictors
from expunge.client.session import JSON_HEADERS, HttpRequest, HttpSession, decode_reply
from expunge.client.version_order import VersionOrder
from expunge.errors import (
    DamagedIdError,
    InvalidInputError,
    RequestTooLargeError,
    UnavailableError,
    create_unfinished_search_error,
)
from expunge.formats import ERASURE_STATES, ErasureState
from expunge.privacy.bodies import (
    CanonicalIdList,
    ConflictList,
    DamagedId,
    DamagedIdList,
    ErasurePreview,
    ErasureReport,
    IdIndexList,
    ReceiptKey,
    SignedReceipt,
    UserMatches,
    UserReceipts,
)

View = TypeVar("View", bound="ErasureView")

DEFAULT_TIMEOUT_SECONDS = 30.0
PER_ITEM_QUERY = "?per_item=true"
LONG_POLL_SECONDS = 10
# While all long polls are in use, an erasure is polled at intervals that double between these.
MIN_POLL_INTERVAL_SECONDS = 0.05
MAX_POLL_INTERVAL_SECONDS = 2
FEED_POLL_SECONDS = 0.5
MAX_PREVIEW_PARTS = 16


def get_state_index(state: ErasureState) -> int:
    if state not in ERASURE_STATES:
        raise InvalidInputError(f"state must be one of {', '.join(ERASURE_STATES)}, not {state!r}")
    return ERASURE_STATES.index(state)


def sum_ingest_results(results: Sequence[IngestResult]) -> IngestResult:
    return IngestResult(
        accepted=sum(result.accepted for result in results),
        suppressed=sum(result.suppressed for result in results),
        undated=sum(result.undated for result in results),
        batch_number=max((result.batch_number for result in results), default=0),
        expired=sum(result.expired for result in results),
        items=[item for result in results for item in result.items or ()] or None,
    )


def sum_item_results(results: Sequence[IngestResult], encoder: ItemEncoder) -> IngestResult:
    total = sum_ingest_results(results)
    return replace(total, items=encoder.merge_results(total.items or []))


def pair_with_cursors(page: ErasureFeedPage, cursor: str | None) -> Iterator[tuple[ErasureInfo, str | None]]:
    """Only the last item of the page after `cursor` gets the page's cursor, so that a stored one skips no item."""
    # A gateway of release 0.8.0 answers the relative cursor "now" with items. From the feed's start, none is skipped.
    cursor = None if cursor == "now" else cursor
    for count, erasure in enumerate(page.erasures, 1):
        yield erasure, page.cursor if count == len(page.erasures) else cursor


class _RawErasure(msgspec.Struct):
    user_ids: list[msgspec.Raw]
    records: list[msgspec.Raw]


class ErasureView:
    """The fields of the last known `info`, as attributes."""

    info: ErasureInfo
    id: str
    state: ErasureState
    received_at: datetime
    acknowledged_at: datetime | None
    retrained_at: datetime | None
    purged_at: datetime | None
    first_clean_version: int | None
    matched_records: int | None
    unmatched_count: int | None
    requested_at: datetime | None
    requested_by: str | None
    reference: str | None

    def _set_info(self, info: ErasureInfo) -> None:
        vars(self).update(msgspec.structs.asdict(info), info=info)

    def __repr__(self) -> str:
        return f"{type(self).__name__}(id={self.id!r}, state={self.state!r})"


class ErasedItems(NamedTuple, Generic[View]):
    """The lists are in the order of the call's. `erasure` names the accepted items, and is None without any."""

    erasure: View | None
    user_ids: list[ItemResult]
    records: list[ItemResult]


class AsyncErasure(ErasureView):
    """A durable erasure."""

    def __init__(self, client: "AsyncClient", info: ErasureInfo) -> None:
        self._client = client
        self._set_info(info)

    async def wait_until(self, state: ErasureState, timeout_seconds: float | None = None) -> Self:
        """Update this object until it has reached `state`, and return it. A TimeoutError cancels nothing."""
        state_index, interval_seconds = get_state_index(state), MIN_POLL_INTERVAL_SECONDS
        try:
            async with asyncio.timeout(timeout_seconds):
                while get_state_index(self.state) < state_index:
                    wait = state if self._client._gateways.can_start_long_poll else None
                    if wait is None:
                        await asyncio.sleep(interval_seconds)
                        interval_seconds = min(2 * interval_seconds, MAX_POLL_INTERVAL_SECONDS)
                    self._set_info((await self._client.get_erasure(self.id, wait=wait)).info)
        except TimeoutError:
            raise TimeoutError(f"erasure {self.id} is not {state} after {timeout_seconds} s") from None
        return self


class AsyncClient(AdministrationClient):
    """A client for one event loop. Any number of tasks may share it. Close it, or use it in `async with`.

    `gateway_urls` is a list, or one string with commas. `predictor_urls` replaces discovery, for example with a load
    balancer. `ca_file` defaults to EXPUNGE_CA_FILE, then to the system's certificates. A call fails after
    `timeout_seconds` without a successful reply, except that a long one, such as an export, waits for a live gateway.
    `min_version` is the initial version token. By default, the first prediction has none, so its version is no older
    than any that another client has received.

    A `token` that is a `Path` names a file with the token. That file and `ca_file` are read again when they change.

    `ensemble` is the default of every method that takes one. None stands for the promoted ensemble.

    A method refuses an id that a tool has damaged, such as `7.0`, unless its `verbatim_ids` is true.
    """

    def __init__(
        self,
        gateway_urls: str | Iterable[str],
        token: str | os.PathLike[str],
        *,
        predictor_urls: str | Iterable[str] | None = None,
        ca_file: str | os.PathLike[str] | None = None,
        timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
        min_version: int | None = None,
        ensemble: str | None = None,
    ) -> None:
        if not timeout_seconds > 0:
            raise InvalidInputError(f"timeout_seconds must be positive, not {timeout_seconds}")
        self._session = HttpSession(token, ca_file or os.environ.get("EXPUNGE_CA_FILE"))
        gateways = Gateways(self._session, parse_urls(gateway_urls, "gateway_urls"), timeout_seconds)
        super().__init__(gateways, VersionOrder(min_version), ensemble)
        fixed_urls = [] if predictor_urls is None else parse_urls(predictor_urls, "predictor_urls")
        self._predictors = Predictors(self._session, self._gateways, fixed_urls)

    @property
    def min_version(self) -> int | None:
        """The version token: the highest version in any prediction, erasure or status that this client has received."""
        return self._version_order.min_version

    async def predict(
        self,
        texts: Iterable[str] | None = None,
        *,
        features: Iterable[Sequence[float]] | None = None,
        timeout_seconds: float | None = None,
        ensemble: str | None = None,
    ) -> Prediction:
        """Score up to 1,024 `texts`, `features` vectors or pairs of both, at a version no older than any before."""
        ensemble = self._select_ensemble(ensemble)
        return await self._predict_encoded(encode_prediction_body(texts, features, ensemble), ensemble, timeout_seconds)

    async def _predict_encoded(self, body: bytes, ensemble: str | None, timeout_seconds: float | None) -> Prediction:
        if timeout_seconds is None:
            timeout_seconds = self._gateways.timeout_seconds
        request_prediction = functools.partial(self._predictors.request_prediction, body, ensemble, timeout_seconds)
        if ensemble != self._ensemble:
            return await self._version_order.get_shadow_prediction(request_prediction, timeout_seconds)
        return await self._version_order.get_prediction(request_prediction)

    async def ingest(self, records: Iterable[Record], *, verbatim_ids: bool = False) -> IngestResult:
        """Store any number of `records` durably, in chunks. After an error, it is safe to send all of them again."""
        return sum_ingest_results(
            [await self._ingest_chunk(chunk) for chunk in encode_record_chunks(records, verbatim_ids)]
        )

    async def ingest_items(self, records: Iterable[object], *, verbatim_ids: bool = False) -> IngestResult:
        """Like `ingest`, but an invalid record raises nothing. The result's `items` has one entry for each record."""
        encoder = ItemEncoder(encode_record)
        chunks = encode_record_chunks(records, verbatim_ids, encoder.encode_item)
        return sum_item_results([await self._ingest_chunk(chunk, PER_ITEM_QUERY) for chunk in chunks], encoder)

    async def _ingest_chunk(self, chunk: RecordChunk, query: str = "") -> IngestResult:
        request = HttpRequest("POST", f"/v1/records{query}", chunk.body)
        try:
            reply = await self._gateways.call(request, waits_for_capacity=True)
        except InvalidInputError as error:
            # A proxy may have a lower body limit than the gateway.
            if isinstance(error, RequestTooLargeError) and (halves := split_record_chunk(chunk)):
                return sum_ingest_results([await self._ingest_chunk(half, query) for half in halves])
            if chunk.first_index == 0:
                raise
            detail = f"indexes count from records[{chunk.first_index}]; the earlier records were stored"
            raise type(error)(f"{error} ({detail})") from None
        return decode_reply(reply, IngestResult)

    async def ingest_arrow(self, data: bytes) -> IngestResult:
        """Store the records of one uncompressed Arrow IPC stream of up to 256 MiB."""
        request = HttpRequest("POST", "/v1/records", bytes(data), {"Content-Type": ARROW_CONTENT_TYPE})
        return decode_reply(await self._gateways.call_long_running(request), IngestResult)

    async def get_ingest_rules(self) -> IngestRules:
        """Return the settings besides the specification that decide whether a record is valid."""
        return decode_reply(await self._gateways.call(HttpRequest("GET", "/v1/ingest-rules")), IngestRules)

    async def erase(
        self,
        user_ids: Iterable[Id] = (),
        records: Iterable[Record] = (),
        *,
        wait: ErasureState = "acknowledged",
        requested_at: datetime | None = None,
        reference: str | None = None,
        verbatim_ids: bool = False,
    ) -> AsyncErasure:
        """Erase `user_ids` and `records` (dicts with user_id and record_id), and return once the state is `wait`."""
        return await self._erase_encoded(
            encode_erasure_body(user_ids, records, verbatim_ids, requested_at, reference), wait
        )

    async def erase_items(
        self,
        user_ids: Iterable[object] = (),
        records: Iterable[object] = (),
        *,
        wait: ErasureState = "acknowledged",
        requested_at: datetime | None = None,
        reference: str | None = None,
        verbatim_ids: bool = False,
    ) -> ErasedItems[AsyncErasure]:
        """Like `erase`, but an invalid item raises nothing: the valid ones are erased, and each gets a result."""
        return await self._erase_encoded_items(
            ErasureItemBody(user_ids, records, verbatim_ids, requested_at, reference), wait
        )

    async def _erase_encoded_items(self, body: ErasureItemBody, wait: ErasureState) -> ErasedItems[AsyncErasure]:
        reply, base_url = await self._submit_erasure(body.data, wait, PER_ITEM_QUERY)
        results = decode_reply(reply, ErasureItemResults)
        erasure = await self._observe_erasure(results.erasure) if results.erasure else None
        if erasure and decode_reply(reply, DeferredIdSearch).needs_id_search:
            items = msgspec.json.decode(body.data, type=_RawErasure)
            user_ids = select_accepted_items(items.user_ids, results.user_ids)
            search_body = encode_search_body(user_ids, select_accepted_items(items.records, results.records))
            await self._check_damaged_spellings(erasure.id, search_body, base_url)
        return ErasedItems(
            erasure and await erasure.wait_until(wait),
            body.users.merge_results(results.user_ids),
            body.records.merge_results(results.records),
        )

    async def _submit_erasure(self, body: bytes, wait: ErasureState, query: str = "") -> GatewayReply:
        wait_seconds = LONG_POLL_SECONDS if get_state_index(wait) > 0 and self._gateways.can_start_long_poll else 0
        headers = {**JSON_HEADERS, "Prefer": f"respond-async, wait={wait_seconds}"}
        request = HttpRequest("POST", f"/v1/erasures{query}", body, {**headers, DEFER_ID_SEARCH_HEADER: "true"})
        return await self._gateways.call_hedged(request, wait_seconds=wait_seconds, waits_for_capacity=True)

    async def _erase_encoded(self, body: bytes, wait: ErasureState) -> AsyncErasure:
        reply, base_url = await self._submit_erasure(body, wait)
        erasure = await self._observe_erasure(decode_reply(reply, ErasureInfo))
        if decode_reply(reply, DeferredIdSearch).needs_id_search:
            items = msgspec.json.decode(body, type=_RawErasure)
            await self._check_damaged_spellings(erasure.id, encode_search_body(items.user_ids, items.records), base_url)
        return await erasure.wait_until(wait)

    async def _check_damaged_spellings(self, erasure_id: str, search_body: bytes, base_url: str) -> None:
        """The search may be slow, so it is a request of its own, which holds no slot of an erasure's submission.

        It is not hedged, so it starts at `base_url`, the gateway that has just answered.
        """
        try:
            damaged_ids = await self._search_damaged_ids(search_body, base_url)
        except UnavailableError as error:
            raise create_unfinished_search_error(erasure_id, str(error)) from error
        if damaged_ids:
            raise DamagedIdError.from_record_count(erasure_id, sum(item.record_count for item in damaged_ids))

    async def get_erasure(self, erasure_id: str, *, wait: ErasureState | None = None) -> AsyncErasure:
        """Return the current state of an erasure. With `wait`, first wait up to 10 s for that state."""
        query = f"?wait={wait}&timeout_seconds={LONG_POLL_SECONDS}" if wait else ""
        request = HttpRequest("GET", f"/v1/erasures/{quote(erasure_id, safe='')}{query}")
        wait_seconds = LONG_POLL_SECONDS if wait else 0
        reply = await self._gateways.call(request, wait_seconds=wait_seconds, waits_for_capacity=True)
        return await self._observe_erasure(decode_reply(reply, ErasureInfo))

    async def _observe_erasure(self, info: ErasureInfo) -> AsyncErasure:
        if info.first_clean_version is not None:
            await self._version_order.observe_version(info.first_clean_version)
        return AsyncErasure(self, info)

    async def get_erasure_changes(self, cursor: str | None = None) -> ErasureFeedPage:
        """Return one page of the erasure feed. None is its start, and "now" the oldest unpurged erasure."""
        request = HttpRequest("GET", f"/v1/erasures?{urlencode({'cursor': cursor or ''})}")
        page = decode_reply(await self._gateways.call_long_running(request), ErasureFeedPage)
        if version := max((erasure.first_clean_version or 0 for erasure in page.erasures), default=0):
            await self._version_order.observe_version(version)
        return page

    async def iterate_erasures(
        self, cursor: str | None = None, *, follow: bool = True
    ) -> AsyncIterator[tuple[ErasureInfo, str | None]]:
        """Yield each change of an erasure's state at least once, with the cursor to store once it is handled."""
        while True:
            page = await self.get_erasure_changes(cursor)
            for item in pair_with_cursors(page, cursor):
                yield item
            cursor = page.cursor
            if not page.has_more:
                if not follow:
                    return
                await asyncio.sleep(FEED_POLL_SECONDS)

    async def preview_erasure(self, user_ids: Iterable[Id], *, verbatim_ids: bool = False) -> UserMatches:
        """Count the records that an erasure of up to 100,000 `user_ids` would remove. It erases nothing."""
        return await self._preview_encoded(encode_user_ids(user_ids, verbatim_ids))

    async def _preview_encoded(self, body: bytes) -> UserMatches:
        part_count = min(self._gateways.gateway_count, MAX_PREVIEW_PARTS)
        parts = await self._fetch_preview_parts(body, part_count)
        if len({part.ensemble_id for part in parts}) > 1:  # A promotion has changed the shards between the parts.
            parts = await self._fetch_preview_parts(body, 1)
        return UserMatches(
            matched_records=[sum(counts) for counts in zip(*(part.matched_records for part in parts), strict=True)],
            is_already_erased=parts[0].is_already_erased,
            total_matched_records=sum(part.total_matched_records for part in parts),
        )

    async def _fetch_preview_parts(self, body: bytes, part_count: int) -> list[ErasurePreview]:
        # Each gateway reads a part of the shards.
        paths = [f"/v1/erasure-previews?part_index={index}&part_count={part_count}" for index in range(part_count)]
        calls = [
            asyncio.create_task(self._gateways.call_long_running(HttpRequest("POST", path, body))) for path in paths
        ]
        try:
            return [decode_reply(reply, ErasurePreview) for reply in await asyncio.gather(*calls)]
        finally:
            for call in calls:
                call.cancel()

    async def normalize_user_ids(self, user_ids: Sequence[Id], *, verbatim_ids: bool = False) -> list[str | None]:
        """Return the canonical spelling of each of up to 100,000 `user_ids`, or None if an erasure would refuse it."""
        request = HttpRequest("POST", "/v1/id-checks", encode_user_ids(user_ids, verbatim_ids))
        return decode_reply(await self._gateways.call(request), CanonicalIdList).user_ids

    async def find_damaged_ids(self, user_ids: Sequence[Id] = (), records: Sequence[Record] = ()) -> list[DamagedId]:
        """Return the damaged spellings, such as `7.0` for `7`, under which an erasure of these ids leaves records."""
        return await self._search_damaged_ids(
            encode_search_body(convert_user_ids(user_ids), convert_record_keys(records))
        )

    async def find_erased_spellings(self, user_ids: Sequence[Id]) -> list[int]:
        """Return the indexes of those of up to 100,000 `user_ids` that are erased only in another spelling."""
        request = HttpRequest("POST", "/v1/erased-spelling-searches", encode_user_ids(user_ids, verbatim_ids=True))
        return decode_reply(await self._gateways.call(request), IdIndexList).indexes

    async def preview_records(self, records: Sequence[Record], *, verbatim_ids: bool = False) -> UserMatches:
        """Like `preview_erasure`, for `records` with `user_id` and `record_id`."""
        body = encode_id_body({"records": convert_record_keys(records)}, "records", verbatim_ids)
        reply = await self._gateways.call_long_running(HttpRequest("POST", "/v1/record-previews", body))
        return decode_reply(reply, UserMatches)

    async def _search_damaged_ids(self, body: bytes, base_url: str | None = None) -> list[DamagedId]:
        request = HttpRequest("POST", "/v1/damaged-id-searches", body)
        try:
            reply = await self._gateways.call_long_running(request, first_url=base_url)
        except InvalidInputError as error:
            # A gateway of 0.8.0 searches only for whole users.
            if "unknown field `records`" not in str(error):
                raise
            user_ids = msgspec.json.decode(body, type=_RawErasure).user_ids
            return await self._search_damaged_ids(encode_search_body(user_ids, []), base_url) if user_ids else []
        return decode_reply(reply, DamagedIdList).damaged_ids

    async def get_erasure_results(
        self, erasure_id: str, user_ids: Iterable[Id], *, verbatim_ids: bool = False
    ) -> UserMatches:
        """Count the records that a retrained erasure removed of each of `user_ids`, all of which it must name."""
        return await self._get_results_encoded(erasure_id, encode_user_ids(user_ids, verbatim_ids))

    async def _get_results_encoded(self, erasure_id: str, body: bytes) -> UserMatches:
        request = HttpRequest("POST", f"/v1/erasures/{quote(erasure_id, safe='')}/results", body)
        return decode_reply(await self._gateways.call_long_running(request), UserMatches)

    async def get_receipt(
        self,
        erasure_id: str | None = None,
        *,
        user_id: Id | None = None,
        check_version: int | None = None,
        verbatim_ids: bool = False,
    ) -> SignedReceipt:
        """Return a signed receipt of one erasure, or of every erasure that names `user_id`.

        With `check_version`, it also states whether that version could have included the user's records.
        """
        request = HttpRequest(
            "POST", "/v1/receipts", encode_receipt_request(erasure_id, user_id, check_version, verbatim_ids)
        )
        return decode_reply(await self._gateways.call(request), SignedReceipt)

    async def get_user_receipts(
        self, user_ids: Sequence[Id], *, verbatim_ids: bool = False
    ) -> list[SignedReceipt | None]:
        """Return a signed receipt for each of up to 20,000 `user_ids`, or None where no erasure names the user."""
        request = HttpRequest("POST", "/v1/user-receipts", encode_user_ids(user_ids, verbatim_ids))
        return decode_reply(await self._gateways.call_long_running(request), UserReceipts).receipts

    async def get_receipt_key(self) -> ReceiptKey:
        """Return the public keys that verify this cluster's receipts."""
        return decode_reply(await self._gateways.call(HttpRequest("GET", "/v1/receipt-key")), ReceiptKey)

    async def get_erasure_report(self, since: datetime | None = None, until: datetime | None = None) -> ErasureReport:
        """Summarize the erasures with `since` <= received_at < `until`. A time without a zone is UTC."""
        query = {
            name: time.replace(tzinfo=time.tzinfo or UTC).isoformat()
            for name, time in (("since", since), ("until", until))
            if time is not None
        }
        request = HttpRequest("GET", f"/v1/erasure-report?{urlencode(query)}")
        return decode_reply(await self._gateways.call_long_running(request), ErasureReport)

    async def export_user(self, user_id: Id, output: BinaryIO, *, verbatim_ids: bool = False) -> None:
        """Replace the content of the seekable file `output` with the user's records, as an Arrow IPC stream."""
        request = HttpRequest("POST", "/v1/user-exports", encode_user_request(user_id, verbatim_ids), output=output)
        await self._gateways.call_long_running(request)

    async def search_conflicts(self, user_id: Id, *, verbatim_ids: bool = False) -> list[str]:
        """Return the record ids for which the user has several different records of the same revision."""
        request = HttpRequest("POST", "/v1/conflict-searches", encode_user_request(user_id, verbatim_ids))
        return decode_reply(await self._gateways.call_long_running(request), ConflictList).record_ids

    async def close(self) -> None:
        await self._predictors.close()
        await self._session.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.close()
