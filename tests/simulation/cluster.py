"""The simulated cluster, and the condition that it must reach once the faults have ended."""

from expunge.config import ClusterConfig, Config, EnsembleConfig, ErasureConfig, NodeConfig, ServingConfig
from tests.simulation.archive import ArchiveServer
from tests.simulation.checker import Checker
from tests.simulation.controller import Controller
from tests.simulation.gateway import Gateway
from tests.simulation.ledger import LedgerProcess, LedgerState
from tests.simulation.predictor import Predictor
from tests.simulation.storage import MetadataServer, ObjectCatalog
from tests.simulation.store import Disk, Store
from tests.simulation.trainer import Trainer, Worker

DEADLINE_SECONDS = 10
PROCESS_TYPES = {
    "ledger": LedgerProcess,
    "controller": Controller,
    "store": Store,
    "trainer": Trainer,
    "worker": Worker,
    "gateway": Gateway,
    "predictor": Predictor,
}


class Cluster:
    def __init__(self, world):
        self.world = world
        random = world.random
        counts = {"controller": 2, "store": 3, "trainer": random.randint(1, 3), "gateway": 2, "predictor": 2}
        # Three ledger nodes double the cost of a seed.
        counts["ledger"] = 3 if random.random() < 0.25 else 1
        if random.random() < 0.25:
            counts["worker"] = random.randint(1, 2)
        # These processes are never started again.
        self.vanished_names = set()
        self.names = {role: [f"{role}-{index}" for index in range(count)] for role, count in counts.items()}
        self.config = Config(
            EnsembleConfig(shard_count=random.randint(2, 6)),
            erasure=ErasureConfig(deadline_seconds=DEADLINE_SECONDS, min_voting_share=random.choice([0.25, 0.5, 0.75])),
            serving=ServingConfig(lease_seconds=random.choice([0.8, 1.2])),
            cluster=ClusterConfig(tuple(NodeConfig(name) for name in self.names["store"])),
        )
        # Without version checks, no promise may depend on when a standby takes over.
        self.has_version_checks = random.random() < 0.5
        self.max_training_seconds = 0.2
        # A trainer whose jobs all fail, and a kind of job that fails on every trainer.
        self.failing_trainer_name = self.failing_job_kind = None
        self.catalog = ObjectCatalog()
        self.disks = {name: Disk(name) for name in self.names["store"]}
        self.predictors = {}
        self.checker = Checker(self)
        self.metadata = MetadataServer(world, self.checker)
        self.ledger = LedgerState(self, self.names["ledger"])
        self.archive = ArchiveServer(self)
        for names in self.names.values():
            for name in names:
                self.start_process(name)

    def start_process(self, name):
        role = name.partition("-")[0]
        process = PROCESS_TYPES[role](self, name)
        if role == "predictor":
            self.predictors[name] = process

    def list_processes(self, role):
        return [self.world.processes[name] for name in self.names[role]]

    def list_leaders(self):
        return [process for process in self.list_processes("controller") if process.term and process.is_alive]

    def get_node(self, name):
        return next(node for node in self.config.cluster.nodes if node.name == name)

    def get_shard_index(self, user):
        return user % self.config.ensemble.shard_count

    def get_training_seconds(self):
        return self.world.random.uniform(0.5, 1) * self.max_training_seconds

    def has_copy(self, key):
        return any(key in disk.keys for disk in self.disks.values())

    def find_unfinished_training(self):
        """Return what is missing from the vote (P7), or None."""
        checker = self.checker
        if erasure_ids := [key for key, status in checker.statuses.items() if status.retrained_at is None]:
            return f"the erasures {erasure_ids} are not retrained"
        erased_users = self.ledger.get_erased_users(checker.ledger_head, checker.ledger_head.sequence)
        for ensemble in checker.ensembles.ensembles:
            shards = [shard for index, shard in checker.shards.items() if index in ensemble.shard_indexes]
            models = [self.catalog[shard.model.reference.key] for shard in shards if shard.model]
            missing_records = checker.accepted_records.difference(*(model.records for model in models))
            if missing_records := sorted(record for record in missing_records if record[0] not in erased_users):
                return f"the records {missing_records} have not reached the vote of {ensemble.name}"
            if not ensemble.is_ready:
                return f"{ensemble.name} is not built"
        return None

    def find_unfinished_work(self):
        """Return what keeps the cluster from being settled, or None."""
        checker = self.checker
        if description := self.find_unfinished_training():
            return description
        if any(gateway.open_operation_count for gateway in self.list_processes("gateway")):
            return "a gateway has an unfinished operation"
        if keys := [key for key in checker.state if key.startswith(("erasure/", "result/", "batch/"))]:
            return f"the control state still has {keys}"
        for name, predictor in self.predictors.items():
            if not predictor.lease.can_answer(checker.version, 0, predictor.read_clock()):
                return f"{name} does not serve version {checker.version}"
        if sum(key.startswith("predictor/") for key in checker.state) > len(self.predictors):
            return "the control state has the registration of a predictor that is gone"
        for name, disk in self.disks.items():
            if keys := disk.keys ^ checker.get_referenced_keys():
                return f"{name} keeps or lacks {sorted(keys)}"
        return None
