"""Checks a history against the promises. Its truth is what the clients sent, and its own training runs."""

from collections import Counter
from dataclasses import dataclass

from faults.checks.availability import check_each_predictor, check_shadow_voters
from faults.checks.calls import check_ingest_calls, check_listings, check_replies
from faults.checks.disks import check_disks
from faults.checks.erasures import check_erasures
from faults.checks.facts import Facts, Violation
from faults.checks.health import check_health
from faults.checks.predictions import check_availability, check_canaries, check_version_order
from faults.checks.receipts import check_receipts
from faults.checks.versions import check_versions
from faults.history import History

_CHECKS = (
    check_replies,
    check_erasures,
    check_ingest_calls,
    check_listings,
    check_canaries,
    check_version_order,
    check_availability,
    check_each_predictor,
    check_shadow_voters,
    check_health,
    check_versions,
    check_receipts,  # It uses the models that check_versions has trained.
    check_disks,
)


@dataclass(frozen=True)
class Report:
    violations: list[Violation]
    # How much evidence each check had.
    counts: Counter[str]

    def list_broken_promises(self) -> set[str]:
        return {violation.promise for violation in self.violations}


def check_history(history: History) -> Report:
    facts = Facts(history)
    return Report([violation for check in _CHECKS for violation in check(facts)], facts.counts)
