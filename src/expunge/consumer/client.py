"""The SDK's client, with the steps of an erasure as separate calls."""

from datetime import datetime

import msgspec
from msgspec import Raw

from expunge.api import DeferredIdSearch, ErasureItemResults
from expunge.client.async_client import PER_ITEM_QUERY, AsyncClient
from expunge.client.bodies import ErasureItemBody
from expunge.client.session import HttpRequest, decode_reply
from expunge.privacy.bodies import ArchiveCheck, ErasureIdList


class ConsumerClient(AsyncClient):
    async def submit_items(
        self,
        user_ids: list[Raw],
        records: list[Raw],
        *,
        requested_at: datetime | None,
        verbatim_ids: bool,
        reference: str | None,
    ) -> tuple[ErasureItemResults, bool]:
        """Return once the valid items are `queued`. The flag says whether the caller must search for damaged ids."""
        body = ErasureItemBody(user_ids, records, verbatim_ids, requested_at, reference)
        reply, _ = await self._submit_erasure(body.data, "queued", PER_ITEM_QUERY)
        return decode_reply(reply, ErasureItemResults), decode_reply(reply, DeferredIdSearch).needs_id_search

    async def check_archive(self, erasure_ids: list[str]) -> ArchiveCheck:
        request = HttpRequest("POST", "/v1/archive-checks", msgspec.json.encode(ErasureIdList(erasure_ids)))
        return decode_reply(await self._gateways.call(request), ArchiveCheck)
