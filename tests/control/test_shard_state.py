"""Only control/shards.py changes the state of a shard."""

import sys
from collections import defaultdict

from expunge.control.state.entities import Shard, ShardRecord
from tests.simulation.scenario import run_seed


def test_one_module_assigns_the_fields_of_a_shard(monkeypatch):
    fields_by_module = defaultdict(set)

    def record_assignments(set_attribute):
        def assign_field(instance, name, value):
            if (frame := sys._getframe(1)).f_code.co_name != "__init__":
                fields_by_module[frame.f_globals["__name__"]].add(name)
            set_attribute(instance, name, value)

        return assign_field

    for state_type in (Shard, ShardRecord):
        monkeypatch.setattr(state_type, "__setattr__", record_assignments(state_type.__setattr__))
    for seed in range(10):
        run_seed(seed)
    assert fields_by_module.pop("expunge.control.shards") >= {"attempt", "model", "required_sequence", "audit_ticket"}
    # These two summarize the erasure tracker's queues.
    assert fields_by_module.pop("expunge.control.erasure.tracker") <= {"last_individual_sequence", "last_wave_sequence"}
    # These two mirror the catalog.
    assert fields_by_module.pop("expunge.control.state.shard_table") == {"is_promoted", "ready_sequence"}
    # These two summarize a row of the matrix.
    assert fields_by_module.pop("expunge.control.state.batch_matrix") == {"first_batch", "has_many_batches"}
    assert not fields_by_module
