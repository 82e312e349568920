"""Every statement of a receipt is true.

The states, times and first clean versions of receipts are part of `Facts`, so the checks of P1, P2 and P8 cover them.
"""

import hashlib
import json
from collections import defaultdict
from collections.abc import Iterator

import msgspec
import numpy as np
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat, load_pem_public_key

from expunge.catalog import DEFAULT_ENSEMBLE_NAME
from expunge.privacy.bodies import ErasureReceipt, Receipt
from faults.checks.erasures import MatchBounds, can_lack_counts
from faults.checks.facts import CLOCK_TOLERANCE_SECONDS, Facts, Violation
from faults.history import PublicKey, ReceiptCall, StatusCall

# The table of docs/guides/receipts.md.
_EXCLUDING_REASONS = ("after_first_clean_version", "shard_retrained", "shard_not_voting")


def check_receipts(facts: Facts) -> Iterator[Violation]:
    checker = ReceiptChecker(facts)
    for call in facts.history.select_events(ReceiptCall):
        if call.status == 404 and checker.list_required_ids(call):
            yield Violation("receipt", f"there is no receipt of a durable erasure: {call}")
    for call, receipt in facts.receipts:
        facts.counts["receipts"] += 1
        if false_statements := list(checker.find_false_statements(call, receipt)):
            contents = msgspec.json.encode([call.request, receipt.version_check, receipt.erasures]).decode()
            yield Violation("receipt", f"{false_statements} at {call.sent_at:.3f}: {contents}")


class ReceiptChecker:
    def __init__(self, facts: Facts) -> None:
        self._facts = facts
        self._bounds = MatchBounds(facts)
        self._user_erasure_numbers: dict[str, list[int]] = defaultdict(list)
        for number, erasure in facts.erasures.items():
            for user_id in {*erasure.user_ids, *(facts.records[index].user_id for index in erasure.record_indexes)}:
                self._user_erasure_numbers[user_id].append(number)
        # By version and record index, whether the record had a weight. A record that was not scored is absent.
        self._is_trained: dict[int, dict[int, bool]] = defaultdict(dict)
        checked_versions = {call.request.check_version for call, _ in facts.receipts}
        for call in facts.predictions:
            if call.version in checked_versions:
                indexes, scores = call.get_record_indexes(), call.get_scores()
                self._is_trained[call.version].update(
                    zip(indexes.tolist(), (scores != scores[0]).tolist(), strict=True)
                )
        self._first_send_times = {call.version: call.sent_at for call in reversed(facts.predictions)}
        self._voter_digests = {
            call.version: call.model_digests for call in facts.history.select_events(StatusCall) if call.status == 200
        }
        self._retained_indexes = {
            facts.get_shard_indexes(DEFAULT_ENSEMBLE_NAME)[index]: index for index in np.flatnonzero(facts.is_retained)
        }
        keys = [load_pem_public_key(key.pem.encode()) for key in facts.history.select_events(PublicKey)]
        # By fingerprint. A run that rotates the key has several.
        self._public_keys = {
            hashlib.sha256(key.public_bytes(Encoding.DER, PublicFormat.SubjectPublicKeyInfo)).hexdigest(): key
            for key in keys
        }

    def list_required_ids(self, call: ReceiptCall) -> set[str]:
        """Return the ids of the erasures that `call` asks for, and that were durable before it was sent."""
        facts, request = self._facts, call.request
        numbers = facts.erasure_numbers.get(request.erasure_id) or self._user_erasure_numbers[request.user_id]
        first_reports = (report for number in numbers for report in facts.erasure_reports[number][:1])
        return {report.info.id for report in first_reports if report.replied_at < call.sent_at}

    def find_false_statements(self, call: ReceiptCall, receipt: Receipt) -> Iterator[str]:
        facts, request, erasure_ids = self._facts, call.request, [part.id for part in receipt.erasures]
        issued_at = facts.convert_time(receipt.issued_at)
        statements = {
            "signature": self._has_valid_signature(call),
            "issued_at": call.sent_at - CLOCK_TOLERANCE_SECONDS < issued_at < call.replied_at + CLOCK_TOLERANCE_SECONDS,
            "user_id": receipt.user_id == request.user_id,
            "list of erasures": self.list_required_ids(call) <= set(erasure_ids)
            and (request.erasure_id is None or erasure_ids == [request.erasure_id]),
            # Only version 2 has the page that starts with "No records matched".
            "format_version": receipt.format_version >= 2
            or all(part.matched_records != 0 for part in receipt.erasures),
            "purge_meaning": ("S3" in receipt.purge_meaning) == (facts.config.cluster.object_store == "s3"),
            "version_check": self._is_version_check_true(call, receipt),
        }
        yield from (name for name, is_true in statements.items() if not is_true)
        for part in receipt.erasures:
            if part.id in facts.erasure_numbers:
                yield from self._check_part(call, part)
            # Only a run that is cut short leaves an erasure whose id no reply has given.
            elif all(facts.erasure_reports[number] for number in self._user_erasure_numbers[request.user_id]):
                yield "id"

    def _has_valid_signature(self, call: ReceiptCall) -> bool:
        """Verify as "To verify without Expunge" in docs/guides/verify-a-receipt.md does."""
        signed = json.loads(call.document)
        message = json.dumps(signed["receipt"], sort_keys=True, separators=(",", ":"), ensure_ascii=False)
        try:
            public_key = self._public_keys[signed["receipt"]["key_fingerprint"]]
            public_key.verify(bytes.fromhex(signed["signature"]), message.encode())
        except (KeyError, InvalidSignature):
            return False
        return True

    def _check_part(self, call: ReceiptCall, part: ErasureReceipt) -> Iterator[str]:
        facts, selected_user_id = self._facts, call.request.user_id
        erasure = facts.erasures[min(facts.erasure_numbers[part.id])]
        # The user and the record indexes of each id that the receipt covers.
        targets = [(user_id, facts.user_record_indexes[user_id]) for user_id in erasure.user_ids]
        targets += [
            (facts.records[index].user_id, facts.list_revision_indexes(index)) for index in erasure.record_indexes
        ]
        targets = [target for target in targets if selected_user_id in (None, target[0])]
        scope = "request" if selected_user_id is None else "user" if selected_user_id in erasure.user_ids else "records"
        names = {shard.ensemble for shard in part.shards}
        has_true_shards = self._are_shards_true(part, [user_id for user_id, _ in targets])
        if (part.scope, part.id_count) != (scope, len(targets)) or not has_true_shards:
            yield "scope, id_count or shards"
            return
        has_lost_counts = part.matched_records is None and can_lack_counts(facts, part.id, call.replied_at)
        if part.unmatched_count is not None:
            target_bounds = np.array([self._bounds.compute_bounds(indexes, call.replied_at) for _, indexes in targets])
            max_count, min_count = (target_bounds == 0).sum(axis=0)
            if not min_count <= part.unmatched_count <= max_count:
                yield "unmatched_count"
        totals = [sum(shard.matched_records or 0 for shard in part.shards if shard.ensemble == name) for name in names]
        if part.matched_records not in (None, max(totals, default=0)):
            yield "matched_records"
        for shard in part.shards:
            shard_indexes = facts.get_shard_indexes(shard.ensemble or DEFAULT_ENSEMBLE_NAME)
            indexes = [index for _, indexes in targets for index in indexes if shard_indexes[index] == shard.index]
            min_count, max_count = self._bounds.compute_bounds(indexes, call.replied_at)
            if len(names) > 1:
                min_count = 0  # An ensemble that was being built may have had only some of the records.
            if shard.matched_records is not None and not min_count <= shard.matched_records <= max_count:
                yield f"matched_records of shard {shard.index}"
            if shard.model_digest is None:
                if part.retrained_at and not has_lost_counts:  # Each shard has a retained record, and so a model.
                    yield f"model_digest of shard {shard.index}"
            elif (trained_indexes := facts.model_record_indexes.get(shard.model_digest)) is None:
                facts.counts["receipt digests of models that no census saw"] += 1
            else:
                facts.counts["receipt digests"] += 1
                if shard_indexes[trained_indexes[0]] != shard.index or np.isin(indexes, trained_indexes).any():
                    yield f"model_digest of shard {shard.index}"

    def _are_shards_true(self, part: ErasureReceipt, user_ids: list[str]) -> bool:
        """With one ensemble, all of the users' shards are listed. With several, one without a match may be omitted."""
        facts = self._facts
        if not facts.has_ensembles:
            expected_indexes = np.unique(facts.compute_shard_indexes(user_ids, DEFAULT_ENSEMBLE_NAME)).tolist()
            return [shard.index for shard in part.shards] == expected_indexes
        return all(
            shard.index in facts.compute_shard_indexes(user_ids, shard.ensemble or DEFAULT_ENSEMBLE_NAME)
            for shard in part.shards
        )

    def _is_version_check_true(self, call: ReceiptCall, receipt: Receipt) -> bool:
        facts, check, user_id = self._facts, receipt.version_check, call.request.user_id
        if (check and check.version) != call.request.check_version:
            return False
        if check is None:
            return True
        facts.counts[f"version checks, {check.reason}"] += 1
        is_trained = self._is_trained[check.version]
        if check.could_include_user == (check.reason in _EXCLUDING_REASONS):
            return False
        if not check.could_include_user and any(map(is_trained.get, facts.user_record_indexes[user_id])):
            return False
        (shard_index,) = facts.compute_shard_indexes([user_id], DEFAULT_ENSEMBLE_NAME)
        # None if neither a prediction nor a status shows it.
        is_voting = is_trained.get(self._retained_indexes[shard_index])
        if facts.has_ensembles:
            is_voting = None  # It would take a census of every ensemble at this version.
        elif check.version in self._voter_digests:
            is_voting = self._voter_digests[check.version][shard_index] is not None
        user_parts = [part for part in receipt.erasures if part.scope == "user"]
        is_clean = any(part.first_clean_version and part.first_clean_version <= check.version for part in user_parts)
        precedes_erasure = bool(user_parts) and not is_clean
        return {
            "after_first_clean_version": is_clean,
            "shard_retrained": precedes_erasure and is_voting is not False,
            "shard_not_voting": not is_voting,
            "before_erasure": precedes_erasure and is_voting is not False,
            "voters_unknown": precedes_erasure and self._can_lack_voters(check.version, call.replied_at),
            "records_only": bool(receipt.erasures) and not user_parts,
            "not_erased": not receipt.erasures,
        }[check.reason]

    def _can_lack_voters(self, version: int, replied_at: float) -> bool:
        """No run has 100,000 versions, so the voters are unknown only if a restore or a loss followed `version`."""
        facts, served_at = self._facts, self._first_send_times.get(version, np.inf)
        return any(served_at < outage.ended_at and outage.started_at < replied_at for outage in facts.outages)
