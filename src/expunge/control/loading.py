"""Turns the stored control state into the input of a leader.

That takes seconds when the admission queue is full, and a leader that commits nothing for that long is deposed. A
standby therefore decodes each change as it follows the log, and links the erasures to their shards while it waits for
the leader's timeout. Its takeover succeeds only if the state is still the same (journal/decisions/failover-backlog.md).
"""

from collections.abc import Mapping
from dataclasses import dataclass

from msgspec.structs import replace

from expunge.catalog import create_default_catalog, requires_checks
from expunge.config import Config
from expunge.control.erasure.stored_erasures import StoredErasures
from expunge.control.erasure.tracker import ErasureTracker
from expunge.control.shards import load_shards
from expunge.control.state.entities import ERASURE_PREFIX, HEADER_KEY, HeaderRecord
from expunge.control.state.results import RESULT_PREFIXES
from expunge.control.state.shard_table import CATALOG_KEY, ShardTable
from expunge.control.state.write_batch import WriteBatch, load_values
from expunge.data.tombstones.sealing import RouteCipher
from expunge.errors import RolledBackError
from expunge.format_versions import CONTROL_STATE_FORMAT, MAX_CLUSTER_VERSION


@dataclass(frozen=True)
class LoadedState:
    """The input of one ControlMachine, which takes ownership of it."""

    write_batch: WriteBatch
    header: HeaderRecord
    shards: ShardTable
    cipher: RouteCipher
    erasures: ErasureTracker
    # Every key but those of erasures and their results.
    other_values: dict[str, bytes]


class StateLoader:
    def __init__(self, config: Config, tombstone_key: bytes) -> None:
        self._config = config
        self._tombstone_key = tombstone_key
        self._cipher = RouteCipher(tombstone_key)
        self._erasures = StoredErasures(self._cipher)
        self._other_values: dict[str, bytes] = {}

    def apply_changes(self, changes: Mapping[str, bytes | None]) -> None:
        """A value of None deletes its key."""
        for key, value in changes.items():
            if key.startswith(ERASURE_PREFIX):
                self._erasures.apply_record(key, value)
            elif key.startswith(RESULT_PREFIXES):
                self._erasures.apply_result(key, value)
            elif value is None:
                self._other_values.pop(key, None)
            else:
                self._other_values[key] = value

    def clear_state(self) -> None:
        self._erasures.by_id.clear()
        self._other_values.clear()

    def create_state(self, now: float, unix_time: float) -> LoadedState:
        """The result shares its erasure records with this loader, which is invalid once a leader changes them."""
        config, values = self._config, dict(self._other_values)
        header = next(load_values(values, HEADER_KEY, HeaderRecord), HeaderRecord())
        CONTROL_STATE_FORMAT.check_version(header.format_version, "the control state")
        write_batch, shards = WriteBatch(), load_shards(values, config, now)
        default_catalog = create_default_catalog(config.get_specification(), MAX_CLUSTER_VERSION)
        (ensemble,) = default_catalog.ensembles
        founding_ensembles = (replace(ensemble, must_pass_checks=True),)
        if HEADER_KEY not in values and requires_checks(ensemble.specification, config):
            default_catalog = replace(default_catalog, ensembles=founding_ensembles)
        if CATALOG_KEY not in values:  # The cluster is new, or its release has no rolling upgrade.
            shards.apply_catalog(default_catalog)
            write_batch.save(CATALOG_KEY, default_catalog)
        elif not shards.catalog.revision and shards.catalog.ensembles not in ((ensemble,), founding_ensembles):
            raise RolledBackError(
                "the catalog has another specification than the cluster's identity, because a restore was interrupted."
                " Stop the cluster and run that restore again"
            )
        erasures = ErasureTracker(
            write_batch, values, shards, self._tombstone_key, config.erasure.deadline_seconds, now
        )
        # A leader whose clock is behind its predecessor's must not extend the deadlines.
        erasures.load_erasures(self._erasures.by_id.values(), now, max(unix_time, header.saved_at))
        return LoadedState(write_batch, header, shards, self._cipher, erasures, values)


def load_state(
    config: Config, stored: Mapping[str, bytes], now: float, unix_time: float, tombstone_key: bytes
) -> LoadedState:
    loader = StateLoader(config, tombstone_key)
    loader.apply_changes(stored)
    return loader.create_state(now, unix_time)
