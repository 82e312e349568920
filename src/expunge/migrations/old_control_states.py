"""What differs in a control state of formats 1 to 6. The first leader commits it in the current format."""

from collections.abc import Iterable, Mapping

import msgspec

from expunge.catalog import DEFAULT_ENSEMBLE_ID, Routes

# Formats 1 and 2 registered each predictor, in the state and under a key that the predictor read to renew its lease.
_REGISTRATION_PREFIX = "predictor/"
OLD_REGISTRATION_KEY_RANGE = ("serving/predictors/", "serving/predictors0")
_LEASE_SECONDS_INDEX = 3


def has_old_objects(format_version: int) -> bool:
    """Return whether each shard needs a rewrite job, which stores its objects in the current formats."""
    return format_version < 3


def may_have_retained_values(cluster_version: int) -> bool:
    """Return whether a purge of release 0.8.0 may have left values of erased records, which a rewrite job removes."""
    return cluster_version < 2


def has_change_number(format_version: int) -> bool:
    """Without a `change_number`, any later commit may have been a change."""
    return format_version >= 3


def add_unsealed_route(routes: Routes, unsealed_route: bytes) -> Routes:
    """A batch's record had the route of the default ensemble in clear, beside the sealed `routes` of the others."""
    return {DEFAULT_ENSEMBLE_ID: unsealed_route} | routes


def list_registration_keys(keys: Iterable[str]) -> list[str]:
    return [key for key in keys if key.startswith(_REGISTRATION_PREFIX)]


def find_registered_lease_seconds(state: Mapping[str, bytes]) -> float | None:
    """Return the longest lease of a registered predictor. No grantor knows of it, so a takeover must outlast it."""
    registrations = (msgspec.msgpack.decode(state[key]) for key in list_registration_keys(state))
    return max((registration[_LEASE_SECONDS_INDEX] for registration in registrations), default=None)
