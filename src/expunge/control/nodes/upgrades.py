"""Which cluster versions the running processes support. See docs/internals/upgrades.md."""

from expunge.control.nodes.membership import Membership
from expunge.control.nodes.trainers import TrainerPool
from expunge.control.versions.predictors import PredictorRegistry
from expunge.errors import ConflictError, UnavailableError
from expunge.format_versions import MAX_CLUSTER_VERSION


class SupportedVersions:
    """A snapshot. It protects only availability: a process that it misses stops at the finalized catalog."""

    def __init__(self, membership: Membership, trainers: TrainerPool, predictors: PredictorRegistry) -> None:
        reports = {name: member.report for name, member in membership.members.items()}
        self.unreported_names = sorted(name for name, report in reports.items() if report is None)
        # The `max_cluster_version` of each node and worker.
        self._versions = {
            *((name, report.max_cluster_version) for name, report in reports.items() if report),
            *((trainer.node_name, trainer.resources.max_cluster_version) for trainer in trainers.trainers.values()),
            *((item.poll.node_name, item.poll.max_cluster_version) for item in predictors.list_serving()),
        }
        self.highest_version = max([MAX_CLUSTER_VERSION, *(version for _, version in self._versions)])

    def list_outdated_names(self) -> list[str]:
        return sorted({name for name, version in self._versions if version < self.highest_version})

    def check_finalization(self) -> None:
        """Raise ConflictError unless every node and worker supports the same version as this leader."""
        if names := self.list_outdated_names():
            raise ConflictError(f"{', '.join(names)} still run an earlier release: upgrade or remove them first")
        if self.unreported_names:
            names = self.unreported_names
            raise ConflictError(f"the release of {', '.join(names)} is unknown: start or remove those nodes first")
        if self.highest_version > MAX_CLUSTER_VERSION:
            raise UnavailableError("the leader runs an earlier release than the nodes that report to it")
