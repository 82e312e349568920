"""The steps of `subword` with `label_names`, in which the labels are the lanes of a vector.

A table has one row for each feature, with one value for each label, so a feature costs one cache miss for all labels.
Each step takes up to GROUP_SIZE labels of the features at `features_address`. `table_address` is that of the first of
those labels in row 0, and a row has `row_bytes`.
"""

# mypy: disable-error-code="no-untyped-def, no-untyped-call, untyped-decorator"

import functools

from llvmlite import ir
from numba import int64, types
from numba.core import cgutils

from expunge.models.kernels.intrinsics import call_function, define_intrinsic, load_value, store_value
from expunge.models.kernels.lanes import INT32, LANE_COUNT, Lanes
from expunge.models.kernels.subword_rows import compute_updated_rows

GROUP_SIZE = LANE_COUNT // 2
# A sum of this many 16-bit weights fits int32.
MAX_SUMMED_COUNT = 2**15
# A sum reads this many indexes at a time, so that its number of iterations is predictable.
SUM_STEP_SIZE = 8
_INT64 = ir.IntType(64)
_GROUP = ir.VectorType(INT32, GROUP_SIZE)


def _shuffle(builder, first, second, lanes):
    return builder.shuffle_vector(first, second, ir.VectorType(INT32, len(lanes))(list(lanes)))


def _repeat_value(builder, value):
    return _shuffle(builder, builder.insert_element(_GROUP(None), value, INT32(0)), _GROUP(None), [0] * GROUP_SIZE)


def _join_groups(builder, first, second):
    return Lanes(builder, _shuffle(builder, first, second, range(LANE_COUNT)))


def _iterate_label_masks(builder, label_count):
    """Emit two branches. Yield None in that for a whole group, because a masked store takes 20 cycles on some CPUs."""
    with builder.if_else(builder.icmp_signed(">=", label_count, _INT64(GROUP_SIZE))) as (whole_group, partial_group):
        with whole_group:
            yield None
        with partial_group:
            count = _repeat_value(builder, builder.trunc(label_count, INT32))
            yield builder.icmp_signed("<", _GROUP(list(range(GROUP_SIZE))), count)


def _locate_row(builder, table_address, row_bytes, features_address, position):
    """Return the feature at `position`, and a pointer to its row."""
    feature = load_value(builder, builder.add(features_address, builder.mul(position, _INT64(4))), INT32)
    address = builder.add(table_address, builder.mul(builder.zext(feature, _INT64), row_bytes))
    return feature, builder.inttoptr(address, cgutils.voidptr_t)


def _load_group(builder, pointer, mask, bit_count=32):
    """The lanes outside `mask` are 0, and their memory is not accessed."""
    group = ir.VectorType(ir.IntType(bit_count), GROUP_SIZE)
    if mask is None:
        return builder.load(builder.bitcast(pointer, group.as_pointer()), align=1)
    name = f"llvm.masked.load.v{GROUP_SIZE}i{bit_count}.p0"
    return call_function(builder, name, group, pointer, INT32(1), mask, group(0))


def _store_group(builder, pointer, mask, group):
    if mask is None:
        builder.store(group, builder.bitcast(pointer, _GROUP.as_pointer()), align=1)
    else:
        call_function(builder, f"llvm.masked.store.v{GROUP_SIZE}i32.p0", ir.VoidType(), group, pointer, INT32(1), mask)


def _define_sum(load_weights):
    @define_intrinsic(types.none(*[int64] * 7))
    def sum_group(builder, table_address, row_bytes, label_count, features_address, count, shift, sums_address):
        """Add the weights of 1 to MAX_SUMMED_COUNT features, times `1 << shift`, to GROUP_SIZE int64 sums."""

        def load_row(position):
            return load_weights(
                builder, _locate_row(builder, table_address, row_bytes, features_address, position)[1], mask
            )

        sums, last_position = cgutils.alloca_once_value(builder, _GROUP(0)), builder.sub(count, _INT64(1))
        last_start = builder.and_(last_position, _INT64(-SUM_STEP_SIZE))
        for mask in _iterate_label_masks(builder, label_count):  # noqa: B007
            with cgutils.for_range_slice(builder, _INT64(0), last_start, _INT64(SUM_STEP_SIZE)) as (start, _):
                rows = [load_row(builder.add(start, _INT64(offset))) for offset in range(SUM_STEP_SIZE)]
                builder.store(functools.reduce(builder.add, rows, builder.load(sums)), sums)
            # The last step repeats the last feature, and the surplus is subtracted.
            positions = (builder.add(last_start, _INT64(offset)) for offset in range(SUM_STEP_SIZE))
            rows = [
                load_row(call_function(builder, "llvm.smin.i64", _INT64, item, last_position)) for item in positions
            ]
            surplus = builder.trunc(builder.sub(builder.add(last_start, _INT64(SUM_STEP_SIZE)), count), INT32)
            total = builder.sub(builder.load(sums), builder.mul(rows[-1], _repeat_value(builder, surplus)))
            builder.store(functools.reduce(builder.add, rows, total), sums)
        wide_type = ir.VectorType(_INT64, GROUP_SIZE)
        shifts = builder.zext(_repeat_value(builder, builder.trunc(shift, INT32)), wide_type)
        wide_sums = builder.shl(builder.sext(builder.load(sums), wide_type), shifts)
        store_value(builder, sums_address, builder.add(load_value(builder, sums_address, wide_type), wide_sums))

    return sum_group


# The first is for the int32 rows of `subword_rows`, and the second for int16 weights.
sum_row_group = _define_sum(
    lambda builder, pointer, mask: builder.ashr(_load_group(builder, pointer, mask), _GROUP(16))
)
sum_weight_group = _define_sum(
    lambda builder, pointer, mask: builder.sext(_load_group(builder, pointer, mask, 16), _GROUP)
)


@define_intrinsic(types.none(*[int64] * 9))
def update_row_group(
    builder,
    table_address,
    row_bytes,
    label_count,
    features_address,
    feature_count,
    shift,
    steps_address,
    increments_address,
    seed,
):
    """Apply `update_rows` to distinct features of the value `1 << shift`, with each label's step and increment.

    A label whose step and increment are 0 keeps its rows. Two features fill one vector. The last one of an odd count is
    in both halves, which then write the same values.
    """
    steps = load_value(builder, steps_address, ir.VectorType(ir.FloatType(), GROUP_SIZE))
    increments = load_value(builder, increments_address, _GROUP)
    steps, increments = _join_groups(builder, steps, steps), _join_groups(builder, increments, increments)
    last_position = builder.sub(feature_count, _INT64(1))
    for mask in _iterate_label_masks(builder, label_count):
        with cgutils.for_range_slice(builder, _INT64(0), feature_count, _INT64(2)) as (first, _):
            second = call_function(builder, "llvm.smin.i64", _INT64, builder.add(first, _INT64(1)), last_position)
            locations = [
                _locate_row(builder, table_address, row_bytes, features_address, item) for item in (first, second)
            ]
            values = _join_groups(builder, *(_load_group(builder, pointer, mask) for _, pointer in locations))
            dithers = _join_groups(builder, *(_repeat_value(builder, feature) for feature, _ in locations)) + seed
            rows = compute_updated_rows(values, shift, steps, increments, dithers).value
            for half, (_, pointer) in enumerate(locations):
                group = _shuffle(builder, rows, rows, range(half * GROUP_SIZE, (half + 1) * GROUP_SIZE))
                _store_group(builder, pointer, mask, group)
