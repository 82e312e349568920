"""Generates records, corrections and erasures, and computes the remaining records without the product's code."""

import random
from datetime import UTC, datetime, timedelta

from tests.support.in_memory_shard import Record, Target

EPOCH = datetime(1970, 1, 1, tzinfo=UTC)


def get_record_key(record: Record) -> tuple[str, str]:
    return record["user_id"], record["record_id"]


def get_token(record: Record) -> bytes:
    """Return the word that only this record's text has."""
    return record["text"].split()[0].encode()


class RecordHistory:
    def __init__(self, seed: int, days: range, user_count: int, *, has_undated_corrections: bool = True) -> None:
        self.generator = random.Random(seed)
        self.sent_records: list[Record] = []
        self.erased_targets: set[Target] = set()
        self.cutoff_day = 0
        self._days = days
        self._has_undated_corrections = has_undated_corrections
        self._user_count = user_count

    def create_records(self, count: int) -> list[Record]:
        user_ids = [f"u{self.generator.randrange(self._user_count)}" for _ in range(count)]
        return [self._create_record(user_id, f"r{len(self.sent_records)}", 0) for user_id in user_ids]

    def create_corrections(self, count: int) -> list[Record]:
        """The revisions and dates are arbitrary, so a correction may be late, a tie, or already expired."""
        keys = [get_record_key(record) for record in self.generator.choices(self.sent_records, k=count)]
        return [self._create_record(*key, self.generator.randrange(4)) for key in keys]

    def create_corrections_of_remaining_records(self, count: int) -> list[Record]:
        """Return corrections that each keep the earliest date of their record."""
        dated_records = [record for record in self.list_remaining_records() if record["created_at"]]
        dated_records.sort(key=lambda record: record["created_at"], reverse=True)
        originals = {get_record_key(record): record for record in dated_records}
        corrections = []
        for key in self.generator.sample(sorted(originals), min(count, len(originals))):
            record = self._create_record(*key, originals[key]["revision"] + 1)
            record["created_at"] = originals[key]["created_at"]
            corrections.append(record)
        return corrections

    def create_erasure(self) -> Target:
        key = get_record_key(self.generator.choice(self.sent_records))
        target = self.generator.choice([key, key[0]])
        self.erased_targets.add(target)
        return target

    def list_remaining_records(self) -> list[Record]:
        ordered_records = sorted(self.sent_records, key=lambda record: record["revision"])
        revisions = {get_record_key(record): record["revision"] for record in ordered_records}
        return [
            record
            for record in self.sent_records
            if record["revision"] == revisions[get_record_key(record)]
            and self.erased_targets.isdisjoint([record["user_id"], get_record_key(record)])
            and (record["created_at"] is None or record["created_at"] >= EPOCH + timedelta(self.cutoff_day))
        ]

    def list_removed_tokens(self) -> set[bytes]:
        return set(map(get_token, self.sent_records)) - set(map(get_token, self.list_remaining_records()))

    def _create_record(self, user_id: str, record_id: str, revision: int) -> Record:
        generator = self.generator
        words = [f"token-{len(self.sent_records)}-end", *(f"word{generator.randrange(50)}" for _ in range(4))]
        # Each date is at the start or at the end of a day, where a cutoff can fall.
        created_at = EPOCH + timedelta(generator.choice(self._days), microseconds=-generator.randrange(2))
        record = {
            "user_id": user_id,
            "record_id": record_id,
            "text": " ".join(words),
            "label": generator.randrange(2),
            "created_at": None
            if generator.random() < 0.1 and (self._has_undated_corrections or not revision)
            else created_at,
            "revision": revision,
        }
        self.sent_records.append(record)
        return record
