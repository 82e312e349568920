"""The steps of `subword` with `label_names`, in which the labels are the lanes of a vector.

A table has one row for each feature, with one value for each label, so a feature costs one cache miss for all labels.
Each step takes up to GROUP_SIZE labels of the features at `features_address`. `table_address` is that of the first of
those labels in row 0, and a row has `row_bytes`.
"""

# mypy: disable-error-code="no-untyped-def, no-untyped-call, untyped-decorator"

from llvmlite import ir
from numba import int64, types
from numba.core import cgutils

from expunge.models.kernels.intrinsics import call_function, define_intrinsic, load_value, store_value
from expunge.models.kernels.lanes import INT32, LANE_COUNT, Lanes
from expunge.models.kernels.subword_rows import compute_updated_rows

GROUP_SIZE = LANE_COUNT // 2
# A sum of this many 16-bit weights fits int32.
MAX_SUMMED_COUNT = 2**15
_INT64 = ir.IntType(64)
_GROUP = ir.VectorType(INT32, GROUP_SIZE)


def _shuffle(builder, first, second, lanes):
    return builder.shuffle_vector(first, second, ir.VectorType(INT32, len(lanes))(list(lanes)))


def _repeat_value(builder, value):
    return _shuffle(builder, builder.insert_element(_GROUP(None), value, INT32(0)), _GROUP(None), [0] * GROUP_SIZE)


def _join_groups(builder, first, second):
    return Lanes(builder, _shuffle(builder, first, second, range(LANE_COUNT)))


def _create_label_mask(builder, label_count):
    lanes = _GROUP(list(range(GROUP_SIZE)))
    return builder.icmp_signed("<", lanes, _repeat_value(builder, builder.trunc(label_count, INT32)))


def _locate_row(builder, table_address, row_bytes, features_address, position):
    """Return the feature at `position`, and a pointer to its row."""
    feature = load_value(builder, builder.add(features_address, builder.mul(position, _INT64(4))), INT32)
    address = builder.add(table_address, builder.mul(builder.zext(feature, _INT64), row_bytes))
    return feature, builder.inttoptr(address, cgutils.voidptr_t)


def _load_group(builder, pointer, mask, bit_count=32):
    """The lanes outside `mask` are 0, and their memory is not accessed."""
    group = ir.VectorType(ir.IntType(bit_count), GROUP_SIZE)
    name = f"llvm.masked.load.v{GROUP_SIZE}i{bit_count}.p0"
    return call_function(builder, name, group, pointer, INT32(1), mask, group(0))


def _define_sum(load_weights):
    @define_intrinsic(types.none(int64, int64, int64, int64, int64, int64))
    def sum_group(builder, table_address, row_bytes, label_count, features_address, feature_count, sums_address):
        """Write GROUP_SIZE int32 sums over `feature_count` <= MAX_SUMMED_COUNT features to `sums_address`."""
        sums, mask = cgutils.alloca_once_value(builder, _GROUP(0)), _create_label_mask(builder, label_count)
        with cgutils.for_range(builder, feature_count) as loop:
            _, pointer = _locate_row(builder, table_address, row_bytes, features_address, loop.index)
            builder.store(builder.add(builder.load(sums), load_weights(builder, pointer, mask)), sums)
        store_value(builder, sums_address, builder.load(sums))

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
    increments, mask = load_value(builder, increments_address, _GROUP), _create_label_mask(builder, label_count)
    steps, increments = _join_groups(builder, steps, steps), _join_groups(builder, increments, increments)
    last_position = builder.sub(feature_count, _INT64(1))
    with cgutils.for_range_slice(builder, _INT64(0), feature_count, _INT64(2)) as (position, _):
        next_position = call_function(builder, "llvm.smin.i64", _INT64, builder.add(position, _INT64(1)), last_position)
        features, pointers = zip(
            *(
                _locate_row(builder, table_address, row_bytes, features_address, item)
                for item in (position, next_position)
            ),
            strict=True,
        )
        values = _join_groups(builder, *(_load_group(builder, pointer, mask) for pointer in pointers))
        dithers = _join_groups(builder, *(_repeat_value(builder, feature) for feature in features)) + seed
        rows = compute_updated_rows(values, shift, steps, increments, dithers).value
        for half, pointer in enumerate(pointers):
            group = _shuffle(builder, rows, rows, range(half * GROUP_SIZE, (half + 1) * GROUP_SIZE))
            call_function(
                builder, f"llvm.masked.store.v{GROUP_SIZE}i32.p0", ir.VoidType(), group, pointer, INT32(1), mask
            )
