"""A controller's part in the cluster's identity: the claim at a start, and the periodic check for a replacement."""

import asyncio
import contextlib
from collections.abc import Callable
from pathlib import Path

import msgspec
from msgspec import msgpack
from msgspec.structs import replace

from expunge.config import ProcessSettings
from expunge.errors import ClusterReplacedError, IdentityConflictError, UnavailableError
from expunge.identity.claims import Claim, Incarnation, is_replaced, plan_start
from expunge.identity.provisional_claims import is_provisional
from expunge.services.controller.archive_client import ArchiveClient
from expunge.services.pauses import PauseDetector
from expunge.storage.archive.claims import CHECK_PAUSE_SECONDS, READ_TIMEOUT_SECONDS, create_replaced_error, take_over
from expunge.storage.archive.ledger_archive import LedgerArchive
from expunge.storage.archive.location import create_claim, describe_other_location
from expunge.storage.archive.search import ABSENT_ARCHIVE_MESSAGE, ArchiveSearch, check_default_id, find_archive
from expunge.storage.archive.used_directories import (
    find_missing_mount,
    has_used_archive_directory,
    record_archive_directory,
)
from expunge.storage.disk.durability import replace_file
from expunge.storage.ledger.protocol import create_item
from expunge.storage.objects.backends import open_prefix_claim

RETRY_DELAY_SECONDS = 0.2
INCARNATION_FILE_NAME = "incarnation.json"


async def claim_archives(
    client: ArchiveClient, search: ArchiveSearch, is_at_rest: bool, counts_other_nodes: bool = True
) -> bool:
    """Give the ledger the incarnation as which the cluster leads. Return True if `search` is out of date then.

    `search` is from `client.find_archives`, which has read the ledger's incarnation. See `previous_members.py` for
    `counts_other_nodes`.
    Raises ClusterReplacedError or IdentityConflictError, without a write, if the cluster may not lead.
    """
    settings = client.settings
    if search.unchosen_archives:
        raise IdentityConflictError(
            f"these disks wrote the ledger archive {search.unchosen_archives[0].id}, and the cluster continues another."
            " If the cluster has returned to an earlier release on them, set [cluster] migrated_archive_id to that id."
            " If they are a test restore, set [cluster] id. If they were replaced, delete them"
        )
    local, stored = create_claim(settings, client.incarnation), search.get_highest_claim()
    if not counts_other_nodes:
        local = replace(local, location=replace(local.location, other_nodes=()))
    if stored and is_replaced(local, stored, is_at_rest=is_at_rest):
        raise create_replaced_error(stored)
    claim = plan_start(local, stored, is_moved=settings.is_moved)
    if stored and claim is None:
        raise IdentityConflictError(describe_other_location(settings.cluster_id, stored.location))
    if claim and is_provisional(claim):
        raise IdentityConflictError("the original has not confirmed its stop: run `expunge restore --replace` again")
    if claim is None or claim.incarnation == local.incarnation:
        return False
    # A first incarnation fences nothing, so it needs no claim in a previous location, and may get its own later.
    is_first = claim.incarnation.number == 1
    try:
        if stored is None:
            await check_default_id(settings)
            await _check_bucket_unused(settings)
            await _check_directory_unused(client)
        archives = [await client.open_archive(), *([] if is_first else search.list_last_archives())]
        for archive in archives:
            await archive.write_link()
        client.is_taking_over = not is_first
        try:
            await take_over([archive.claims for archive in archives], claim)
        finally:
            client.is_taking_over = False
        record_archive_directory(settings)
    except (ClusterReplacedError, IdentityConflictError):
        raise
    except UnavailableError:
        if not (is_first and settings.skips_archive_check):
            raise
    await client.write_incarnation(claim.incarnation)
    return not is_first


async def _check_bucket_unused(settings: ProcessSettings) -> None:
    """Raise UnavailableError if a cluster has led on the bucket prefix, since that cluster had an archive."""
    if (prefix_claim := open_prefix_claim(settings)) and not settings.skips_archive_check:
        claim = await prefix_claim.read_claim()
        if claim and claim.incarnation.number:
            raise UnavailableError("the bucket prefix has been in use, and its ledger archive is absent")


async def _check_directory_unused(client: ArchiveClient) -> None:
    """The record follows the creation of the archive, which another controller of this machine may just have made."""
    settings = client.settings
    if not settings.skips_archive_check and (mount_point := await asyncio.to_thread(find_missing_mount, settings)):
        raise UnavailableError(f"{mount_point} is in /etc/fstab or has a systemd unit, and is not mounted")
    must_exist = has_used_archive_directory(settings) and not settings.skips_archive_check
    if must_exist and await find_archive(settings, client.configured_record) is None:
        raise UnavailableError(f"{client.configured_record.location}: {ABSENT_ARCHIVE_MESSAGE}")


class ReplacementMonitor:
    """Runs in every controller, because the grantors grant leases without a leader too."""

    def __init__(self, client: ArchiveClient, is_at_rest: Callable[[], bool], pauses: PauseDetector) -> None:
        self._client = client
        self._pauses = pauses
        self._is_at_rest = is_at_rest
        self._key = f"replaced/{client.settings.cluster_id}"
        self._archive: LedgerArchive | None = None
        self._is_directory_recorded = False
        # The incarnation does not change once the cluster has left its rest.
        self._is_incarnation_final = False
        # The claim that has replaced the running cluster.
        self.replacement: Claim | None = None
        # The verdict of the last check at rest. It is not stored, since this node may have an outdated quorum, and so
        # an outdated location.
        self.unconfirmed_replacement: Claim | None = None
        # The grantors outlive a controller, so its successor must check the claims even if the ledger is down.
        self._path = Path(client.settings.node_directory, INCARNATION_FILE_NAME)
        self._saved_incarnation = Incarnation()
        with contextlib.suppress(OSError, ValueError):
            self._saved_incarnation = msgspec.json.decode(self._path.read_bytes(), type=Incarnation)

    async def check_replacement(self) -> None:
        """Raise ClusterReplacedError if any controller has seen one. This does not depend on the archive."""
        if self.replacement:
            raise create_replaced_error(self.replacement)
        for item in await self._client.ledger.read_items([self._key]):
            replacement = msgpack.decode(item.value, type=Claim)
            await self._client.read_record()
            if replacement.incarnation > self._client.incarnation:
                raise create_replaced_error(replacement)

    async def run_checks(self, on_replaced: Callable[[ClusterReplacedError], None]) -> None:
        """Run until cancelled."""
        is_stored = False
        while True:
            start_time = self._pauses.read_time()
            self._pauses.has_resumed.clear()
            with contextlib.suppress(UnavailableError):
                if replacement := self.replacement or await self._find_replacement():
                    on_replaced(create_replaced_error(replacement))
                self._pauses.record_check(start_time)
                if self.replacement and not is_stored:
                    item = create_item(self._key, self.replacement.incarnation.number, msgpack.encode(self.replacement))
                    await self._client.ledger.merge_items([item])
                    is_stored = True
            # The first requests after a pause may fail on connections that have been closed meanwhile.
            delay_seconds = RETRY_DELAY_SECONDS if self._pauses.get_unchecked_seconds() else CHECK_PAUSE_SECONDS
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._pauses.has_resumed.wait(), delay_seconds)

    async def _find_replacement(self) -> Claim | None:
        client, is_at_rest = self._client, self._is_at_rest()
        is_record_read = True
        if not self._is_incarnation_final:
            is_record_read = await self._read_record()
            self._is_incarnation_final = is_record_read and not is_at_rest and client.incarnation.number > 0
            if self._is_incarnation_final:
                with contextlib.suppress(OSError):
                    replace_file(str(self._path), msgspec.json.encode(client.incarnation), should_sync=False)
        incarnation = client.incarnation if is_record_read else max(client.incarnation, self._saved_incarnation)
        self._archive = self._archive or await find_archive(client.settings, client.configured_record)
        if self._archive is None:
            return None
        if not self._is_directory_recorded:
            self._is_directory_recorded = True
            record_archive_directory(client.settings)
        stored = await self._archive.claims.find_replacement(incarnation)
        if self._is_incarnation_final:
            self.replacement, self.unconfirmed_replacement = stored, None
            return stored
        # These disks may be rolled-back ones of the claimant. An unreadable claim has no location that shows it.
        local = create_claim(client.settings, incarnation)
        is_fenced = stored and (is_replaced(local, stored, is_at_rest=True) or not stored.location.members)
        self.unconfirmed_replacement = stored if is_fenced and incarnation.number else None
        return self.unconfirmed_replacement

    async def _read_record(self) -> bool:
        """Return False if the ledger does not answer in time, and the check can use the saved incarnation."""
        if not self._saved_incarnation.number:
            await self._client.read_record()
            return True
        try:
            await asyncio.wait_for(self._client.read_record(), READ_TIMEOUT_SECONDS)
        except (UnavailableError, TimeoutError):
            return False
        return True
