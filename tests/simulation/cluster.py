"""The simulated cluster, and the condition that it must reach once the faults have ended."""

import msgspec

from expunge.config import (
    ClusterConfig,
    Config,
    EnsembleConfig,
    ErasureConfig,
    NodeConfig,
    Quorum,
    QuorumChange,
    ServingConfig,
)
from expunge.control.leader.term import MAX_COMMIT_SECONDS
from expunge.control.state.write_batch import Changes
from expunge.storage.metadata.commit_log import COMMIT_NUMBER_KEY, LEADER_KEY, _get_entry_key
from tests.simulation.archive import ArchiveServer
from tests.simulation.checker import Checker
from tests.simulation.controller import Controller
from tests.simulation.gateway import Gateway
from tests.simulation.grantor import GrantorProcess
from tests.simulation.ledger import LedgerProcess, LedgerState
from tests.simulation.predictor import OLD_REGISTRATION_KEY, OldPredictor, Predictor
from tests.simulation.storage import MetadataServer, ObjectCatalog
from tests.simulation.store import Disk, Store
from tests.simulation.trainer import Trainer, Worker

DEADLINE_SECONDS = 10
# The seeds from this one to those with ensembles have only restarts of grantors, changes of the quorum and upgrades.
FIRST_GRANTOR_SEED = 500_000
# In these seeds, the first predictor asks for a long lease. The odd ones have the faults of the grantors' seeds.
LONG_LEASE_SEEDS = range(400_000, FIRST_GRANTOR_SEED)
LONG_LEASE_SECONDS = 4
# In these seeds, most restarts of a grantor keep its supervisor. Three in four have the faults of the grantors' seeds,
# and one of those three has a long lease.
PROCESS_RESTART_SEEDS = range(200_000, 300_000)
# In these seeds, three workers' predictors run beside one or two of the nodes.
WORKER_PREDICTOR_SEEDS = range(300_000, LONG_LEASE_SEEDS.start)
PROCESS_TYPES = {
    "ledger": LedgerProcess,
    "controller": Controller,
    "store": Store,
    "trainer": Trainer,
    "worker": Worker,
    "gateway": Gateway,
    "grantor": GrantorProcess,
    "predictor": Predictor,
}


class Cluster:
    def __init__(
        self,
        world,
        is_grantor_seed=False,
        long_lease_seconds=0,
        has_worker_predictors=False,
        has_process_restarts=False,
    ):
        self.has_process_restarts = has_process_restarts
        self.world, self.is_grantor_seed = world, is_grantor_seed
        random = world.random
        counts = {"controller": 2, "store": 3, "trainer": random.randint(1, 3), "gateway": 2}
        # With five grantors, two are spares for changes of the quorum.
        counts |= {
            "grantor": random.choice([3, 5] if is_grantor_seed else [1, 3, 3, 5]),
            "predictor": random.choice([2, 2, 3]),
        }
        # Three ledger nodes double the cost of a seed.
        counts["ledger"] = 3 if random.random() < 0.25 else 1
        if random.random() < 0.25:
            counts["worker"] = random.randint(1, 2)
        self.worker_predictor_names = set()
        if has_worker_predictors:
            self.worker_predictor_names = {f"predictor-{index}" for index in range(3)}
            counts["predictor"] += 2
        # These processes are never started again.
        self.vanished_names = set()
        self.names = {role: [f"{role}-{index}" for index in range(count)] for role, count in counts.items()}
        self.config = Config(
            EnsembleConfig(shard_count=random.randint(2, 6)),
            erasure=ErasureConfig(deadline_seconds=DEADLINE_SECONDS, min_voting_share=random.choice([0.25, 0.5, 0.75])),
            serving=ServingConfig(lease_seconds=random.choice([0.8, 1.2]), long_lease_seconds=long_lease_seconds),
            cluster=ClusterConfig(tuple(NodeConfig(name) for name in self.names["store"])),
        )
        self.quorum = Quorum(1, tuple(NodeConfig(name) for name in self.names["grantor"][:3]))
        # The changes that the leader has yet to prepare.
        self.quorum_changes = []
        # A grantor that restarts may have another `lease_seconds`.
        self.lease_settings = [self.config.serving.lease_seconds, *random.choice([[], [], [0.8, 1.6]])]
        # By key, the names of the predictors that can still read the model. Unless `new_model_readers` is None, every
        # new model is added.
        self.unreadable_models, self.new_model_readers = {}, None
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
        if random.random() < (0.3 if is_grantor_seed else 0.05):
            self._register_old_predictor()
        for names in self.names.values():
            for name in names:
                self.start_process(name)

    def _register_old_predictor(self):
        state = {"predictor/old": msgspec.msgpack.encode(["old", "", "", self.config.serving.lease_seconds, False])}
        writes = {_get_entry_key(1): msgspec.msgpack.encode(state), OLD_REGISTRATION_KEY: b"", COMMIT_NUMBER_KEY: b"1"}
        transaction = ({LEADER_KEY: None, COMMIT_NUMBER_KEY: None}, writes, (), Changes(state, {}))
        self.metadata.compare_and_write(transaction, lambda _: None)
        self.checker.counters["upgrade"] += 1
        OldPredictor(self)

    def choose_lease_seconds(self):
        return self.world.random.choice(self.lease_settings)

    def prepare_quorum_change(self):
        if self.quorum_changes:
            action, name = self.quorum_changes.pop(0)
            self.quorum = Quorum(
                self.quorum.generation + 1, self.quorum.members, QuorumChange(action, NodeConfig(name))
            )

    def can_read_model(self, predictor_name, key):
        return self.has_copy(key) and predictor_name in self.unreadable_models.get(key, [predictor_name])

    def start_process(self, name):
        role = name.partition("-")[0]
        process = PROCESS_TYPES[role](self, name)
        if role == "predictor":
            self.predictors[name] = process

    def list_processes(self, role):
        return [self.world.processes[name] for name in self.names[role]]

    def list_leaders(self):
        """Return the controllers that would answer ProbeLeader."""
        controllers = (process for process in self.list_processes("controller") if process.term and process.is_alive)
        return [process for process in controllers if process.term.get_commit_seconds() <= MAX_COMMIT_SECONDS]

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
        if keys := [key for key in checker.state if key.startswith(("erasure/", "result", "batch/", "predictor/"))]:
            return f"the control state still has {keys}"
        for name, predictor in self.predictors.items():
            if not predictor.lease.can_answer(checker.version, 0, predictor.read_clock()):
                return f"{name} does not serve version {checker.version}"
        if self.quorum.change or self.quorum_changes:
            return f"the change of the quorum is not complete: {self.quorum}"
        for name, disk in self.disks.items():
            if keys := disk.keys ^ checker.get_referenced_keys():
                return f"{name} keeps or lacks {sorted(keys)}"
        return None
