"""Confirms the events of a partition with a second fetch (KF1).

No checksum covers a record batch's first offset. If it is damaged, librdkafka drops or renumbers messages, often
without a gap. So a window of events is first only recorded, and an event counts once the next fetch repeats it.
"""

from collections import deque

# Each window costs a seek, which discards what librdkafka has prefetched.
MAX_WINDOW_EVENT_COUNT, MAX_WINDOW_BYTES = 100_000, 64 * 1024**2


class FetchComparison:
    """An event is identified by a hash of its offset and its content."""

    def __init__(self) -> None:
        self._event_hashes: deque[int] = deque()
        self._byte_count = 0
        # Events have been recorded since the last seek.
        self.is_recording = False
        # The partition's end when the recording began.
        self.end_offset = 0

    def confirm_event(self, event_hash: int) -> bool:
        """Return whether the previous fetch had the same event next."""
        if self.is_recording or not self._event_hashes or self._event_hashes[0] != event_hash:
            return False
        self._event_hashes.popleft()
        return True

    def start_recording(self, end_offset: int) -> None:
        """After a difference, either fetch may be the damaged one, so a third decides."""
        self._event_hashes.clear()
        self._byte_count, self.is_recording, self.end_offset = 0, True, end_offset

    def record_event(self, event_hash: int, offset: int, byte_count: int) -> bool:
        """Return whether the window is complete."""
        self._event_hashes.append(event_hash)
        self._byte_count += byte_count
        is_full = len(self._event_hashes) >= MAX_WINDOW_EVENT_COUNT or self._byte_count >= MAX_WINDOW_BYTES
        return is_full or offset + 1 >= self.end_offset
