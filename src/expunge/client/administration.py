"""The methods of `AsyncClient` that inspect and change the cluster: its status, ensembles, backups and nodes."""

import asyncio
import contextlib
from collections.abc import Callable, Mapping
from datetime import date
from typing import Any, BinaryIO
from urllib.parse import quote, urlencode

from expunge.api import (
    DRAIN_HEADER,
    SEEN_CUTOFF_HEADER,
    SEEN_VERSION_HEADER,
    AuditResult,
    ClusterStatus,
    ClusterVersion,
    EnsembleList,
    EnsembleStatus,
    Problem,
    Promotion,
    QuorumStatus,
    RecoveryAcceptance,
    RecoveryReport,
    RetentionStatus,
    ThresholdChange,
    VersionInfo,
)
from expunge.catalog import check_ensemble_name
from expunge.client.bodies import (
    encode_json,
)
from expunge.client.gateways import Gateways
from expunge.client.session import JSON_HEADERS, HttpRequest, decode_reply
from expunge.client.version_order import VersionOrder
from expunge.config import TrainingSpecification, check_json_values
from expunge.errors import (
    ConflictError,
    ExpungeError,
    InvalidInputError,
    StateChangedError,
    UnavailableError,
)

MIN_STATUS_INTERVAL_SECONDS = 0.01
MAX_STATUS_INTERVAL_SECONDS = 0.25
# A build whose jobs fail, and that makes no progress for this long, is reported as failed.
BUILD_FAILURE_SECONDS = 15


def get_ensemble_path(name: str) -> str:
    check_ensemble_name(name)
    return f"/v1/ensembles/{name}"


def list_previous_disk_problems(status: ClusterStatus, name: str) -> list[Problem]:
    problems = [problem for problem in status.problems if problem.code == "unswept_directory"]
    return [problem for problem in problems if f"remove-node {name}@" in problem.message]


def check_unfinalized_drain(status: ClusterStatus, name: str) -> None:
    """Below cluster version 2, a gateway or a leader of release 0.8.0 may execute a drain as `remove-node`."""
    problems = [problem for problem in status.problems if problem.code == "unread_data"]
    if status.cluster_version < 2 and (problems := problems + list_previous_disk_problems(status, name)):
        raise ConflictError(
            f"release 0.8.0 could declare unread data or a previous disk of {name} destroyed: first run `expunge"
            f" finalize-upgrade`, or resolve this problem. {problems[0].message}"
        )


class AdministrationClient:
    def __init__(self, gateways: Gateways, version_order: VersionOrder, ensemble: str | None) -> None:
        self._gateways = gateways
        self._version_order = version_order
        self._ensemble = ensemble

    @property
    def ensemble(self) -> str | None:
        return self._ensemble

    async def get_status(self, *, ensemble: str | None = None) -> ClusterStatus:
        """Return the status. If its version is served, later predictions of this client use it or a newer one."""
        status = decode_reply(
            await self._gateways.call(HttpRequest("GET", self._add_ensemble("/v1/status", ensemble))), ClusterStatus
        )
        if status.is_version_served:
            await self._version_order.observe_version(status.version)
        return status

    async def wait_until_trained(
        self, batch_number: int, timeout_seconds: float | None = None, *, ensemble: str | None = None
    ) -> ClusterStatus:
        """Wait until the records of the IngestResult with this `batch_number` are in the vote."""
        return await self._poll_status(
            lambda status: status.trained_batch_number >= batch_number and status.is_version_served,
            timeout_seconds,
            ensemble,
        )

    async def wait_until_settled(
        self, timeout_seconds: float | None = None, *, ensemble: str | None = None
    ) -> ClusterStatus:
        """Wait until every erasure and record is in the served models and every shard with records votes."""
        return await self._poll_status(lambda status: status.is_settled, timeout_seconds, ensemble)

    async def _poll_status(
        self, condition: Callable[[ClusterStatus], bool], timeout_seconds: float | None, ensemble: str | None
    ) -> ClusterStatus:
        interval_seconds = MIN_STATUS_INTERVAL_SECONDS
        try:
            async with asyncio.timeout(timeout_seconds):
                while not condition(status := await self.get_status(ensemble=ensemble)):
                    await asyncio.sleep(interval_seconds)
                    interval_seconds = min(1.5 * interval_seconds, MAX_STATUS_INTERVAL_SECONDS)
        except TimeoutError:
            raise TimeoutError(f"training has not finished after {timeout_seconds} s") from None
        return status

    async def get_specification(
        self, *, ensemble: str | None = None, needs_all_fields: bool = False
    ) -> TrainingSpecification:
        """Return the training specification, which is fixed for the life of an ensemble.

        A field of a later release is ignored, or raises ExpungeError with `needs_all_fields`, as training requires.
        """
        reply = await self._gateways.call(HttpRequest("GET", self._add_ensemble("/v1/specification", ensemble)))
        return decode_reply(reply, TrainingSpecification, needs_all_fields=needs_all_fields)

    async def get_version(self, version: int, *, ensemble: str | None = None) -> VersionInfo:
        """Return the voters of `version`, with their digests and erasure sequences."""
        return decode_reply(
            await self._gateways.call(HttpRequest("GET", self._add_ensemble(f"/v1/versions/{version}", ensemble))),
            VersionInfo,
        )

    async def audit_shard(self, shard_index: int, *, ensemble: str | None = None) -> AuditResult:
        """Have a trainer retrain the shard from nothing and compare the result with the served weights."""
        request = HttpRequest("POST", self._add_ensemble(f"/v1/shards/{shard_index}/audit", ensemble))
        return decode_reply(await self._gateways.call_long_running(request), AuditResult)

    async def export_shard(self, shard_index: int, output: BinaryIO, *, ensemble: str | None = None) -> None:
        """Replace the content of the seekable file `output` with the shard's records, as an Arrow IPC stream."""
        await self._gateways.call_long_running(
            HttpRequest("GET", self._add_ensemble(f"/v1/shards/{shard_index}/records", ensemble), output=output)
        )

    async def download_backup_archive(
        self, shard_index: int | None, output: BinaryIO, *, ensemble: str | None = None
    ) -> None:
        """Replace the content of the seekable file `output` with a shard's archive, or with the ledger's for None."""
        path = (
            "/v1/backup/ledger"
            if shard_index is None
            else self._add_ensemble(f"/v1/backup/shards/{shard_index}", ensemble)
        )
        await self._gateways.call_long_running(HttpRequest("POST", path, output=output))

    async def download_base_archive(self, base_digest: str, output: BinaryIO) -> None:
        """Replace the content of the seekable file `output` with the archive of an ensemble's pretrained base."""
        await self._gateways.call_long_running(HttpRequest("POST", f"/v1/backup/bases/{base_digest}", output=output))

    async def complete_backup(self) -> None:
        """Report that a backup is written and verified, which sets `expunge_last_backup_timestamp_seconds`."""
        await self._gateways.call(HttpRequest("POST", "/v1/backup/completion"))

    def _select_ensemble(self, ensemble: str | None) -> str | None:
        return self.ensemble if ensemble is None else ensemble

    def _add_ensemble(self, path: str, ensemble: str | None) -> str:
        name = self._select_ensemble(ensemble)
        return path if name is None else f"{path}?{urlencode({'ensemble': name})}"

    async def _add_revision(self, path: str) -> str:
        """Return `path` with a precondition, so that an abandoned attempt cannot undo a later change."""
        ensembles = decode_reply(await self._gateways.call(HttpRequest("GET", "/v1/ensembles")), EnsembleList)
        return f"{path}?revision={ensembles.revision}"

    async def _fetch_cluster_status(self) -> ClusterStatus:
        """Unlike `get_status`, this does not depend on the client's `ensemble`."""
        return decode_reply(await self._gateways.call(HttpRequest("GET", "/v1/status")), ClusterStatus)

    async def create_ensemble(self, name: str, config: Mapping[str, Any] | None = None) -> EnsembleStatus:
        """Start to build an ensemble. `config` has the tables "ensemble" and "model" of a configuration file."""
        check_json_values(config, "config")
        body = encode_json(dict(config or {}), "config")
        request = HttpRequest("PUT", await self._add_revision(get_ensemble_path(name)), body)
        return decode_reply(await self._gateways.call_long_running(request), EnsembleStatus)

    async def get_ensemble(self, name: str) -> EnsembleStatus:
        return decode_reply(await self._gateways.call(HttpRequest("GET", get_ensemble_path(name))), EnsembleStatus)

    async def list_ensembles(self) -> list[EnsembleStatus]:
        return decode_reply(await self._gateways.call(HttpRequest("GET", "/v1/ensembles")), EnsembleList).ensembles

    async def wait_until_built(
        self,
        name: str,
        timeout_seconds: float | None = None,
        report_progress: Callable[[EnsembleStatus], object] = lambda status: None,
    ) -> EnsembleStatus:
        """Wait until every predictor answers from the ensemble. Raises ExpungeError if its jobs keep failing."""
        loop = asyncio.get_running_loop()
        progress, progress_time = 0.0, loop.time()
        async with asyncio.timeout(timeout_seconds):
            while (status := await self.get_ensemble(name)).state in ("building", "loading"):
                report_progress(status)
                if status.error is None or status.build_progress > progress:
                    progress, progress_time = status.build_progress, loop.time()
                elif loop.time() > progress_time + BUILD_FAILURE_SECONDS:
                    raise ExpungeError(
                        f"the jobs of ensemble {name} fail until it is repaired or deleted: {status.error}"
                    )
                await asyncio.sleep(MAX_STATUS_INTERVAL_SECONDS)
        await self.get_status(ensemble=name)  # This advances the version token to a version that has the ensemble.
        return status

    async def promote_ensemble(self, name: str) -> Promotion:
        """Make the ensemble answer the predictions that name none. Later predictions of this client reflect that."""
        request = HttpRequest("POST", await self._add_revision(f"{get_ensemble_path(name)}/promotion"))
        promotion = decode_reply(await self._gateways.call_long_running(request), Promotion)
        await self._version_order.observe_version(promotion.version)
        return promotion

    async def set_thresholds(self, name: str, thresholds: Mapping[str, float | None]) -> dict[str, float]:
        """Set the thresholds of some labels of the ensemble, and return all. None is `[serving] threshold`."""
        if any(value != value for value in thresholds.values()):  # JSON would turn NaN into null.
            raise InvalidInputError("a threshold must be from 0 to 1, not NaN")
        body = encode_json({"thresholds": thresholds}, "thresholds")
        request = HttpRequest("POST", await self._add_revision(f"{get_ensemble_path(name)}/thresholds"), body)
        change = decode_reply(await self._gateways.call_long_running(request), ThresholdChange)
        await self._version_order.observe_version(change.version)
        return change.thresholds

    async def unpin_ensemble(self, name: str) -> None:
        """Let the next trainer and the next predictor pin the ensemble's plug-in again, as after a change of CPU."""
        request = HttpRequest("DELETE", await self._add_revision(f"{get_ensemble_path(name)}/pins"))
        await self._gateways.call_long_running(request)

    async def delete_ensemble(self, name: str, *, accept_loss: bool = False) -> None:
        """Delete an unpromoted ensemble. A reported loss in the promoted one requires `accept_loss`."""
        path = await self._add_revision(get_ensemble_path(name)) + ("&accept_loss=true" if accept_loss else "")
        await self._gateways.call_long_running(HttpRequest("DELETE", path))

    async def confirm_retention(self, max_age_days: int) -> RetentionStatus:
        """Let the configured `max_age_days` take effect, permanently. Any other value raises ConflictError."""
        body = encode_json({"max_age_days": max_age_days}, "max_age_days")
        retention = (await self._fetch_cluster_status()).retention
        seen_cutoff = (retention.unconfirmed_cutoff if retention else None) or date.min
        headers = {**JSON_HEADERS, SEEN_CUTOFF_HEADER: seen_cutoff.isoformat()}
        reply = await self._gateways.call(HttpRequest("POST", "/v1/retention/confirmation", body, headers))
        return decode_reply(reply, RetentionStatus)

    async def accept_recovery(self) -> RecoveryReport | None:
        """Return the report of the last recovery, and clear its health problem. None: there has been none."""
        headers = {**JSON_HEADERS, SEEN_VERSION_HEADER: str((await self._fetch_cluster_status()).version)}
        reply = await self._gateways.call(HttpRequest("POST", "/v1/recovery/acceptance", headers=headers))
        return decode_reply(reply, RecoveryAcceptance).report

    async def finalize_upgrade(self) -> int:
        """Enable the formats of the release that every node and worker runs, and return the cluster version."""
        reply = await self._gateways.call(HttpRequest("POST", "/v1/upgrade/finalization"))
        return decode_reply(reply, ClusterVersion).cluster_version

    async def remove_node(self, name: str, *, is_drain: bool = False) -> None:
        """Declare the disks of the node `name` destroyed. `is_drain` is the last step of `expunge drain`."""
        status, headers = await self._fetch_cluster_status(), dict(JSON_HEADERS)
        if is_drain:
            check_unfinalized_drain(status, name)
            headers[DRAIN_HEADER] = "true"
        query = urlencode({"disk_id": next((node.disk_id for node in status.nodes if node.name == name), "")})
        path = f"/v1/nodes/{quote(name, safe='')}?{query}"
        await self._gateways.call_long_running(HttpRequest("DELETE", path, headers=headers))

    async def add_quorum_member(self, name: str, timeout_seconds: float = 120) -> QuorumStatus:
        """Make the running node `name` a member of the quorum. After UnavailableError, the change may continue."""
        return await self._change_quorum("PUT", name, timeout_seconds)

    async def remove_quorum_member(self, name: str, timeout_seconds: float = 120) -> QuorumStatus:
        """Remove the node `name` from the quorum. After UnavailableError, the change may continue."""
        return await self._change_quorum("DELETE", name, timeout_seconds)

    async def _change_quorum(self, method: str, name: str, timeout_seconds: float) -> QuorumStatus:
        if name in ("", ".", ".."):
            raise InvalidInputError(f"{name=} is not the name of a node")
        loop = asyncio.get_running_loop()
        deadline = loop.time() + timeout_seconds
        while (status := await self._request_quorum_change(method, name)).change:
            if loop.time() > deadline:
                raise UnavailableError(
                    f"`quorum {status.change}` is still in progress after {timeout_seconds:g} s:"
                    f" {status.wait_reason or 'it has just advanced'}"
                )
            await asyncio.sleep(MAX_STATUS_INTERVAL_SECONDS)
        return status

    async def _request_quorum_change(self, method: str, name: str) -> QuorumStatus:
        """Each attempt states a generation, so that an abandoned one cannot undo a later change."""
        while True:
            quorum = (await self._fetch_cluster_status()).quorum
            path = f"/v1/quorum/{quote(name, safe='')}?generation={quorum.generation if quorum else 0}"
            with contextlib.suppress(StateChangedError):  # The change in progress has reached its next stage.
                return decode_reply(await self._gateways.call_long_running(HttpRequest(method, path)), QuorumStatus)
