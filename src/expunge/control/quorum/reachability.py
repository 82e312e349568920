"""Decides whether too few members of the quorum can call the leader. It performs no I/O.

Such a leader acknowledges no erasure, but its own calls may still work. Its heartbeats then keep every standby from
taking over, so it must resign. Silence is counted in checks, so that a stall of the leader's process adds none.
"""

from collections import Counter
from collections.abc import Collection

from expunge.control.quorum.changes import has_majority

CHECK_INTERVAL_SECONDS = 0.5
MEMBER_TIMEOUT_SECONDS = 4
# The grantor of a member whose standby calls is probably down or starting. No other leader would hear from it either.
GRANTOR_TIMEOUT_SECONDS = 20
# A member that has been unable to open a new connection for this long counts as silent: a restart would make it so.
CONNECTION_TIMEOUT_SECONDS = 10


class Reachability:
    def __init__(self) -> None:
        self._check_count = 0
        # By node name, `_check_count` at the last call.
        self._grantor_calls: Counter[str] = Counter()
        self._standby_calls: Counter[str] = Counter()
        # By node name, `_check_count` at the first of the standby's consecutive reports of a refused connection.
        self._refusal_starts: dict[str, int] = {}

    def record_grantor_call(self, node_name: str) -> None:
        self._grantor_calls[node_name] = self._check_count

    def record_standby_call(self, node_name: str, is_connection_refused: bool = False) -> None:
        self._standby_calls[node_name] = self._check_count
        if is_connection_refused:
            self._refusal_starts.setdefault(node_name, self._check_count)
        else:
            self._refusal_starts.pop(node_name, None)

    def check_majority(self, member_names: Collection[str]) -> bool:
        """Count CHECK_INTERVAL_SECONDS, and return whether a majority of `member_names` has called in time."""
        self._check_count += 1
        return has_majority(filter(self._has_called, member_names), set(member_names))

    def _has_called(self, node_name: str) -> bool:
        grantor_seconds, standby_seconds = (
            (self._check_count - calls[node_name]) * CHECK_INTERVAL_SECONDS
            for calls in (self._grantor_calls, self._standby_calls)
        )
        has_standby = standby_seconds <= MEMBER_TIMEOUT_SECONDS
        refused_check_count = self._check_count - self._refusal_starts.get(node_name, self._check_count)
        if has_standby and refused_check_count * CHECK_INTERVAL_SECONDS > CONNECTION_TIMEOUT_SECONDS:
            return False
        return grantor_seconds <= (GRANTOR_TIMEOUT_SECONDS if has_standby else MEMBER_TIMEOUT_SECONDS)
