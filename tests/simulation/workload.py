"""The requests of the clients and of the operator."""

import itertools

from tests.simulation.ensembles import choose_change
from tests.simulation.gateway import Gateway
from tests.simulation.kernel import Process
from tests.simulation.restore import check_restore


class Workload(Process):
    """The clients. Their requests and replies take no time, which makes the real-time order as strict as possible."""

    def __init__(self, cluster, serials=None):
        super().__init__(cluster.world, "clients")
        self._cluster = cluster
        self._shard_count = cluster.config.ensemble.shard_count
        self._user_count = 3 * self._shard_count
        self._serials = serials or itertools.count()
        self._erasures = []
        self._backups = []
        self.start_operation(Gateway.ingest_records, [(user, -1) for user in range(self._user_count)], 0)

    async def repeat_function(self, function, mean_interval_seconds):
        while True:
            await self.sleep(self.random.expovariate(1 / mean_interval_seconds))
            function()

    def send_prediction(self):
        checker, predictor = self._cluster.checker, self.random.choice(self._cluster.list_processes("predictor"))
        min_version = checker.answered_version if self.random.random() < 0.5 and checker.answered_version else None
        check_answer = checker.start_prediction(min_version, predictor)
        self.world.schedule_event(0, predictor, predictor.handle_prediction, min_version, check_answer)

    def ingest_records(self):
        self._user_count += self.random.randint(0, 3)
        records = [(self._choose_user(), next(self._serials)) for _ in range(self.random.randint(1, 3))]
        encoding_seconds = self.random.random() * self.random.choice([0.1, 0.1, 6])
        self.start_operation(Gateway.ingest_records, records, encoding_seconds)
        if self.random.random() < 0.25:
            self.start_operation(Gateway.erase_users, (records[0][0],), delay_seconds=0.3)

    def erase_users(self):
        if self._erasures and self.random.random() < 0.15:
            users = self.random.choice(self._erasures)
        else:
            user_count = self.random.choice([1, 1, 1, 2, self._shard_count])
            users = tuple(sorted({self._choose_user() for _ in range(user_count)}))
            self._erasures.append(users)
        self.start_operation(Gateway.erase_users, users)

    def send_query(self):
        definitions = self._cluster.checker.ensembles.ensembles
        shard_index = self.random.choice([index for ensemble in definitions for index in ensemble.shard_indexes])
        operations = [
            (Gateway.look_up_erasures,),
            (Gateway.export_shard, shard_index, self.random.random() * 6),
            (Gateway.audit_shard, shard_index),
        ]
        self.start_operation(*self.random.choice(operations))

    def change_ensembles(self, inject_fault):
        """An erasure, an ingest and a fault each race with half of the changes."""
        self.start_operation(Gateway.call_leader, choose_change(self._cluster, self.random), delay_seconds=0.2)
        for function in (self.erase_users, self.ingest_records, inject_fault):
            if self.random.random() < 0.5:
                self.world.schedule_event(self.random.random() * 0.4, self, function)

    def restore_copy(self):
        if self._cluster.checker.version:
            self._backups.append(dict(self._cluster.checker.state))
            check_restore(self._cluster, self.random.choice(self._backups))

    def read_watermark(self):
        self.start_operation(Gateway.read_watermark)

    def _choose_user(self):
        return self.random.randrange(self._user_count)

    def start_operation(self, function, *arguments, delay_seconds=0):
        gateway = self.random.choice(self._cluster.list_processes("gateway"))
        self.world.schedule_event(
            delay_seconds, gateway, gateway.start_task, gateway.run_operation, function, *arguments
        )
