"""Exception types, one for each response that a caller can make.

A message may name a row, a field or an object key. It never holds message text or a user id.
"""

from collections.abc import Iterable
from typing import Self


class ExpungeError(Exception):
    """Base class. `code` and `http_status` identify the type in HTTP replies and in calls between processes."""

    code = "internal_error"
    http_status = 500


class InvalidInputError(ExpungeError):
    """The request, file or configuration is wrong. Nothing was applied; correct it before a retry."""

    code = "invalid_input"
    http_status = 400


class UnauthorizedError(ExpungeError):
    """The token is missing or unknown."""

    code = "unauthorized"
    http_status = 401


class ForbiddenError(ExpungeError):
    """The token is valid but lacks the scope of this route."""

    code = "forbidden"
    http_status = 403


class NotFoundError(ExpungeError):
    """The named resource does not exist."""

    code = "not_found"
    http_status = 404


class UnreadableModelsError(NotFoundError):
    """No reachable node has these models, so only the leader can help. The message is the list of their keys."""

    code = "unreadable_models"

    @classmethod
    def from_keys(cls, keys: Iterable[str]) -> Self:
        return cls(" ".join(sorted(keys)))

    def list_keys(self) -> list[str]:
        return str(self).split()


class AttemptClosedError(ExpungeError):
    """The attempt was closed, so its objects are garbage. Start a new attempt."""

    code = "attempt_closed"
    http_status = 409


class ConflictError(ExpungeError):
    """The cluster's state does not allow the request. Nothing was applied."""

    code = "conflict"
    http_status = 409


class EnsembleBusyError(ConflictError):
    """The ensemble is being retrained, loaded or copied. The request succeeds once that has finished."""

    code = "ensemble_busy"


class PromotionPendingError(EnsembleBusyError):
    """The ensemble's retrains have priority for as long as the gateway repeats the promotion."""

    code = "promotion_pending"


class StateChangedError(ConflictError):
    """Another request has changed what this one was meant for. Read the state, and decide again."""

    code = "state_changed"


class CatalogChangedError(ConflictError):
    """The request was routed by an outdated catalog. Read the current one, and retry."""

    code = "catalog_changed"


class DamagedIdError(ExpungeError):
    """The erasure is durable and proceeds, but records remain under a damaged spelling of one of its ids."""

    code = "damaged_id"
    http_status = 409

    @classmethod
    def from_record_count(cls, erasure_id: str, record_count: int) -> Self:
        return cls(
            f"erasure {erasure_id} is durable and proceeds, but {record_count:,} records remain under a damaged"
            " spelling of its ids, which POST /v1/damaged-id-searches lists. Erase those spellings with"
            " verbatim_ids, or repeat this request with verbatim_ids if they are other users"
        )


class RequestTooLargeError(InvalidInputError):
    """The request body exceeds a stated limit."""

    code = "request_too_large"
    http_status = 413


class OverloadedError(ExpungeError):
    """A bounded queue is full. Nothing was applied; retry later."""

    code = "overloaded"
    http_status = 429


class UnavailableError(ExpungeError):
    """A peer did not answer or is not ready. The operation may have been applied; a retry is safe."""

    code = "unavailable"
    http_status = 503


class NotLeaderError(UnavailableError):
    """This controller is not the leader."""

    code = "not_leader"


class QuorumChangedError(UnavailableError):
    """The caller counts its majority among outdated members. Read the current quorum, and retry."""

    code = "quorum_changed"


class NoCleanModelError(UnavailableError):
    """No shard votes."""

    code = "no_clean_model"


class DiskFullError(UnavailableError):
    """Too few disks have free space for the write."""

    code = "disk_full"


class RolledBackError(UnavailableError):
    """The metadata store is behind the ledger. Only `expunge restore` resolves this."""

    code = "metadata_rolled_back"


class LedgerRolledBackError(RolledBackError):
    """The ledger is behind the metadata store, and no archive has the missing entries."""

    code = "ledger_rolled_back"


class ArchiveUnreadableError(RolledBackError):
    """A cluster that was at rest cannot rule out a rollback. Bring the ledger archive back, or override the check."""

    code = "archive_unreadable"


class ClusterReplacedError(RolledBackError):
    """Another incarnation of the cluster has claimed its ledger archive. These disks must serve nothing."""

    code = "cluster_replaced"


class IdentityConflictError(RolledBackError):
    """The disks have another cluster id or location than the ledger archive. The operator must declare why."""

    code = "identity_conflict"


class ArchiveForkedError(RolledBackError):
    """The ledger and its archive each have erasures that the other lacks. Only `expunge restore` merges them."""

    code = "archive_forked"


class ObjectUnavailableError(UnavailableError):
    """No reachable copy of an object matches its digest."""

    code = "object_unavailable"


class InvariantError(ExpungeError):
    """An invariant does not hold. The process must stop."""

    code = "invariant_violated"


class OutdatedReleaseError(InvariantError):
    """The cluster's upgrade was finalized with a later release than that of this process."""

    code = "outdated_release"


class ForeignNodeError(InvariantError):
    """This node's specification or key is not the cluster's. The other nodes can serve the request."""

    code = "foreign_node"


def create_error(code: str, message: str) -> ExpungeError:
    """Return the exception that another process reported as `code`."""
    error_types = [ExpungeError]
    for error_type in error_types:
        if error_type.code == code:
            return error_type(message)
        error_types.extend(error_type.__subclasses__())
    return ExpungeError(message)


def create_unfinished_search_error(erasure_id: str, cause: str) -> UnavailableError:
    return UnavailableError(
        f"erasure {erasure_id} is durable and proceeds, but the search for damaged spellings of its ids has not"
        f" finished ({cause}). Repeat the request, or skip the search with verbatim_ids"
    )
