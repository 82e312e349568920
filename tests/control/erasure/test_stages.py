"""The stages of each path add up to its duration, and a delay appears in the stage that causes it."""

import pytest

from expunge.control.erasure.stages import ACKNOWLEDGMENT_STAGES, ADMISSION_STAGES, RETRAIN_STAGES
from expunge.planning.simulation import Simulation
from expunge.planning.workload import Layout, Population, Request, Workload


def test_stages_add_up_to_the_acknowledgment_and_to_the_retrain():
    workload = Workload(training_seconds=80, erasures_per_day=0, records_per_second=0)
    requests = [Request(1, [(index, 0) for index in range(8)] * 3, is_wave=True)]
    simulation = Simulation(Population(workload, Layout(shard_count=8, slot_count=2), seed=0), requests)
    simulation.run_until_recovered(timeout_seconds=1000)
    totals = [total for total in simulation.machine.erasures.stages.list_totals() if total.kind == "wave"]
    assert [total.count for total in totals] == [1] * 12
    seconds = {total.stage: total.seconds for total in totals}
    acknowledgment_seconds = sum(seconds[stage] for stage in (*ADMISSION_STAGES, *ACKNOWLEDGMENT_STAGES))
    assert acknowledgment_seconds == pytest.approx(simulation.wave.acknowledgment_seconds[0])
    retrain_seconds = sum(seconds[stage] for stage in (*ADMISSION_STAGES, *RETRAIN_STAGES))
    assert retrain_seconds == pytest.approx(simulation.wave.retrained_times[0] - 1)
    # Eight jobs of about 10 s share two slots, so the last one waits for three rounds.
    assert seconds["slot"] == pytest.approx(3 * seconds["job"], rel=0.2)
