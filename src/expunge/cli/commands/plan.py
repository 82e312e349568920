"""`expunge plan`."""

import math
from pathlib import Path
from typing import Any, TypeVar

import msgspec
from msgspec.structs import replace

from expunge.cli.output import create_progress, print_result
from expunge.cli.plan_report import SHAPE_DESCRIPTIONS, Plan, format_plan
from expunge.cluster.defaults import load_initial_config
from expunge.config import Config
from expunge.errors import InvalidInputError
from expunge.planning import prediction, recommendation
from expunge.planning.chart import draw_wave
from expunge.planning.workload import (
    WAVE_SHAPES,
    Layout,
    Placement,
    Population,
    WaveShape,
    Workload,
)

Values = TypeVar("Values")

MIN_NODE_COUNT = 3
SLOTS_PER_NODE = 6


def run_plan(
    *,
    records: int = 300_000_000,
    users: int = 90_000_000,
    history_days: int = 1080,
    training_hours: float | None = None,
    config: Path | None = None,
    erasures_per_day: float = 3000,
    records_per_second: float = 1,
    predictions_per_second: float = 40_000,
    wave_size: int = 50_000,
    wave_seconds: float = 60,
    sequential_ids: bool = False,
    shards: int | None = None,
    slice_days: int | None = None,
    placement: Placement | None = None,
    id_block_size: int | None = None,
    slots: int | None = None,
    nodes: int | None = None,
    worker_slots: int = 0,
    worker_start_seconds: float = 60,
    lost_worker_share: float = 0,
    worker_loss_seconds: float = 180,
    paced: bool = False,
    record_bytes: int = 82,
    state_bytes: int | None = None,
    shape: WaveShape | None = None,
    chart: Path | None = None,
    seed: int = 0,
    json: bool = False,
) -> int:
    """Recommend shards, slices, placement and slots, and run the scheduler on them in simulated time.

    Needs no cluster. Exits 1 if the configuration cannot keep the promise.

    Parameters
    ----------
    records
        The number of training records.
    users
        The number of users.
    history_days
        The time from the oldest record to the newest.
    training_hours
        The time that one slot takes to train on all records. The default is to measure the model of --config.
    config
        A TOML configuration, for the model and for [erasure].
    erasures_per_day
        Individual erasures. They continue during a wave.
    records_per_second
        Live ingest.
    predictions_per_second
        Requests of one input each. The model of --config is timed on this machine.
    wave_size
        The accounts in a wave.
    wave_seconds
        The time over which a wave arrives.
    sequential_ids
        User ids are integers in sign-up order, so that id_block placement is an option.
    shards
        Use this shard count instead of the recommended one.
    slice_days
        Use this slice length instead of the recommended one.
    placement
        Use this placement instead of the recommended one.
    id_block_size
        Use this block size instead of the recommended one.
    slots
        Use this number of trainer slots, over all nodes, instead of the recommended one.
    nodes
        The nodes that have those slots. The default is one for every six slots, and at least three.
    worker_slots
        In a wave, an autoscaler adds up to this many slots of `expunge worker`.
    worker_start_seconds
        The time from the metric's request for a worker until it has joined.
    lost_worker_share
        This share of the workers vanishes during a wave, and is not replaced.
    worker_loss_seconds
        The time from the start of a wave until that loss.
    paced
        Every slice takes equally long, as in a trial with min_slice_seconds.
    record_bytes
        The mean size of a record's text or features.
    state_bytes
        The size of the model's training state, if most of it changes in each slice. Without it, the model is measured.
    shape
        Simulate only this wave.
    chart
        Draw the wave that recovers last into this SVG file.
    seed
        Selects the simulated users.
    json
        Print the result as JSON.
    """
    from expunge.cli.resource_cost import plan_resources
    from expunge.cli.serving_cost import plan_serving
    from expunge.cli.training_cost import ModelBytes, measure_model_bytes, measure_record_seconds

    settings = load_initial_config(config)
    if not 0 < predictions_per_second <= 1e9:
        raise InvalidInputError(f"--predictions-per-second must be above 0 and at most 1e9: {predictions_per_second}")
    sizes = {"slice-days": slice_days, "nodes": nodes, "record-bytes": record_bytes, "state-bytes": state_bytes}
    for name, value in sizes.items():
        if value is not None and not 1 <= value <= 2**50:
            raise InvalidInputError(f"--{name} must be from 1 to 2^50: {value}")
    placement_warnings = []
    if id_block_error := find_id_block_error(settings):
        if placement == "id_block":
            raise id_block_error
        if sequential_ids:
            sequential_ids, placement_warnings = False, [f"--sequential-ids has no effect: {id_block_error}."]
    if training_hours is None:
        training_hours = max(1, records) * measure_record_seconds(settings.get_specification()) / 3600
    workload = validate_values(
        Workload,
        record_count=records,
        user_count=users,
        history_days=history_days,
        training_seconds=training_hours * 3600,
        is_paced=paced,
        erasures_per_day=erasures_per_day,
        records_per_second=records_per_second,
        wave_size=wave_size,
        wave_seconds=wave_seconds,
        deadline_seconds=settings.erasure.deadline_seconds,
        min_voting_share=settings.erasure.min_voting_share,
    )
    slice_days = slice_days or recommendation.recommend_slice_days(workload)
    shard_count = recommendation.recommend_shard_count(workload) if shards is None else shards
    slots = recommendation.recommend_slot_count(workload, max(1, shard_count)) if slots is None else slots
    layout = validate_values(
        Layout,
        shard_count=shard_count,
        slice_count=math.ceil(history_days / slice_days),
        placement=placement or recommendation.recommend_placement(workload, max(1, slots), sequential_ids),
        id_block_size=recommendation.recommend_id_block_size(users, max(1, shard_count))
        if id_block_size is None
        else id_block_size,
        slot_count=slots,
        node_count=max(MIN_NODE_COUNT, math.ceil(slots / SLOTS_PER_NODE)) if nodes is None else nodes,
        workers={
            "max_slot_count": worker_slots,
            "start_seconds": worker_start_seconds,
            "lost_share": lost_worker_share,
            "loss_seconds": worker_loss_seconds,
        },
    )
    if shards is None:
        layout = recommendation.split_large_shards(workload, layout, seed)
    population = Population(workload, layout, seed)
    waves, timelines = {}, {}
    with create_progress() as progress:
        for wave_shape in progress.track([shape] if shape else WAVE_SHAPES, description="Simulating"):
            waves[wave_shape], timelines[wave_shape] = prediction.predict_wave(workload, layout, wave_shape, seed)
        ordinary_day = prediction.predict_ordinary_day(workload, layout, seed)
    if state_bytes is None:
        model_bytes = measure_model_bytes(
            settings.get_specification(), records / layout.shard_count, layout.slice_count
        )
    else:
        model_bytes = ModelBytes(state_bytes, layout.slice_count * state_bytes, state_bytes)
    plan = Plan(
        workload,
        layout,
        slice_days,
        round(population.get_longest_retrain_seconds(), 2),
        recommendation.estimate_disk_bytes(
            workload, layout, record_bytes, model_bytes.checkpoints + model_bytes.weights
        ),
        waves,
        ordinary_day,
        [*placement_warnings, *prediction.list_warnings(population, waves)],
        prediction.list_problems(population, waves, ordinary_day),
        plan_serving(settings.get_specification(), layout.shard_count, predictions_per_second),
        plan_resources(workload, layout, record_bytes, model_bytes),
        prediction.compute_retraining_load(population),
    )
    if chart:
        shape = max(timelines, key=lambda key: timelines[key].seconds[-1])
        title = (
            f"{SHAPE_DESCRIPTIONS[shape]}, simulated: {layout.shard_count:,} shards, {slots} slots, {layout.placement}"
        )
        chart.write_text(draw_wave(timelines[shape], title, population.count_nonempty_shards(), settings.erasure))
    print_result(plan, format_plan(plan), json)
    return 1 if plan.problems else 0


def find_id_block_error(config: Config) -> InvalidInputError | None:
    """Return the error with which a cluster would refuse `config` if its placement were `id_block`."""
    from expunge.models.registry import check_aggregation

    try:
        # The default aggregation comes first, so that the error names the model if no aggregation would do.
        for aggregation in (None, config.ensemble.aggregation):
            ensemble = replace(config.ensemble, placement="id_block", aggregation=aggregation)
            check_aggregation(replace(config, ensemble=ensemble).get_specification())
    except InvalidInputError as error:
        return error
    return None


def validate_values(values_type: type[Values], **values: Any) -> Values:
    try:
        return msgspec.convert(values, values_type)
    except msgspec.ValidationError as error:
        raise InvalidInputError(f"invalid {values_type.__name__.lower()}: {error}") from error
