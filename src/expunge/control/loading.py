"""Decodes the part of the control state whose size depends on the backlog: the unfinished erasures.

That takes seconds when the admission queue is full, and a leader that commits nothing for that long is deposed. A
standby therefore does it before its takeover, which succeeds only if the state is still the same
(journal/failover-backlog.md).
"""

from collections.abc import Mapping
from dataclasses import dataclass

from expunge.config import Config
from expunge.control.erasures import ErasureTracker
from expunge.control.journal import Journal, load_values
from expunge.control.shard_table import ShardTable
from expunge.control.shards import load_shards
from expunge.control.state import ERASURE_PREFIX, HEADER_KEY, RESULT_PREFIX, HeaderRecord
from expunge.data.sealing import RouteCipher
from expunge.format_versions import PROTOCOL


@dataclass(frozen=True)
class LoadedState:
    """The input of one ControlMachine, which takes ownership of it."""

    journal: Journal
    header: HeaderRecord
    shards: ShardTable
    cipher: RouteCipher
    erasures: ErasureTracker
    # Every key but those of erasures and their results.
    other_values: dict[str, bytes]


def load_state(
    config: Config, stored: Mapping[str, bytes], now: float, unix_time: float, tombstone_key: bytes
) -> LoadedState:
    erasure_values, result_values, other_values = [], [], {}
    for key, value in stored.items():
        if key.startswith(ERASURE_PREFIX):
            erasure_values.append(value)
        elif key.startswith(RESULT_PREFIX):
            result_values.append(value)
        else:
            other_values[key] = value
    header = next(load_values(other_values, HEADER_KEY, HeaderRecord), HeaderRecord())
    PROTOCOL.check_version(header.protocol_version, "the control state")
    journal, shards, cipher = Journal(), load_shards(other_values, config, now), RouteCipher(tombstone_key)
    erasures = ErasureTracker(journal, other_values, shards, cipher, config.erasure.deadline_seconds, now)
    # A leader whose clock is behind its predecessor's must not extend the deadlines.
    erasures.load_erasures(erasure_values, result_values, now, max(unix_time, header.saved_at))
    return LoadedState(journal, header, shards, cipher, erasures, other_values)
