"""The steps of training `subword` version 2, on vectors of LANE_COUNT feature indexes.

A row is an int32. Its high 16 bits are the feature's weight, and its low 16 bits the feature's count.
`values_address` has the rows of those features between the steps. `words_end` is the position, relative to the first
index, at which the words end and the 5-grams start. A lane's sum fits int32 for texts of up to 500,000 features.
"""

# mypy: disable-error-code="no-untyped-def, no-untyped-call, untyped-decorator"

from llvmlite import ir
from numba import float32, int64, types
from numba.core import cgutils

from expunge.models.kernels.arithmetic import INVERSE_ROOT_BITS
from expunge.models.kernels.intrinsics import define_intrinsic, load_value, store_value
from expunge.models.kernels.lanes import FLOAT_LANES, INT32, INTEGER_LANES, LANE_COUNT, Lanes, load_lanes

# What a record of label 0 adds to the count of each of its features. One of label 1 adds 1, so a feature that only such
# records have, as those of a spam campaign, stays rare and keeps a large step.
NEGATIVE_COUNT_UNITS = 32
# A step is computed with this many fractional bits, which dithering then rounds.
DITHER_BITS = 8
_COUNT_OFFSET = 12 * NEGATIVE_COUNT_UNITS
_MAX_WEIGHT = 2**15 - 1
_MAX_COUNT = 2**16 - 2
# Replaces a row while a record is trained on, so that a repetition of the feature is recognized and has the weight 0.
_VISITED_ROW = _MAX_COUNT + 1
# The compiler may not move the load of an index before the store of a row, so this many indexes are loaded at once.
_GROUP_SIZE = 8
_INT64 = ir.IntType(64)


def _iterate_row_addresses(builder, rows_address, features_address, lanes):
    """Yield each of `lanes` with the address of its feature's row."""
    for start in range(0, LANE_COUNT, _GROUP_SIZE):
        group = lanes[start : start + _GROUP_SIZE]
        indexes = [load_value(builder, features_address, INT32, 4 * lane) for lane in group]
        for lane, index in zip(group, indexes, strict=True):
            yield lane, builder.add(rows_address, builder.mul(builder.zext(index, _INT64), _INT64(4)))


def _compute_value_shifts(builder, words_end):
    """A word has twice the value of a 5-gram."""
    return Lanes(builder, list(range(LANE_COUNT))).compare("<", words_end)


def _add_lanes(builder, sums_pointer, lanes):
    builder.store((lanes + builder.load(sums_pointer)).value, sums_pointer)


def _iterate_vectors(builder, count):
    """Emit a loop over `count` features. Yield the position of each vector, and its offset in bytes."""
    with cgutils.for_range_slice(builder, _INT64(0), count, _INT64(LANE_COUNT)) as (position, _):
        yield position, builder.mul(position, _INT64(4))


def _load_rows(builder, rows_address, features_address, replacement=None):
    """A gather instruction is no faster, because the misses of the L1 cache are the limit."""
    vector = INTEGER_LANES(None)
    for lane, address in _iterate_row_addresses(builder, rows_address, features_address, range(LANE_COUNT)):
        vector = builder.insert_element(vector, load_value(builder, address, INT32), INT32(lane))
        if replacement is not None:
            store_value(builder, address, INT32(replacement))
    return Lanes(builder, vector)


@define_intrinsic(int64(int64, int64, int64, int64, int64))
def sum_rows(builder, rows_address, words_address, word_count, ngrams_address, ngram_count):
    """Return the sum of weights times values of all features of a text, including repeated ones.

    Each list of indexes must be followed by LANE_COUNT valid ones.
    """
    sums = cgutils.alloca_once_value(builder, INTEGER_LANES(0))
    for address, count, shift in ((words_address, word_count, 1), (ngrams_address, ngram_count, 0)):
        for position, offset in _iterate_vectors(builder, count):
            rows = _load_rows(builder, rows_address, builder.add(address, offset))
            is_used = Lanes(builder, list(range(LANE_COUNT))).compare("<", builder.sub(count, position))
            _add_lanes(builder, sums, (rows >> 16 << shift) * is_used)
    return Lanes(builder, builder.load(sums)).sum_lanes()


@define_intrinsic(types.UniTuple(int64, 2)(int64, int64, int64, int64, int64))
def take_rows(builder, rows_address, features_address, values_address, words_end, end):
    """Move the rows of all `end` features of a text to `values_address`.

    Return the distinct features' sum of weights times values, and their number.
    """
    sums, counts = (cgutils.alloca_once_value(builder, INTEGER_LANES(0)) for _ in range(2))
    for position, offset in _iterate_vectors(builder, end):
        values = _load_rows(builder, rows_address, builder.add(features_address, offset), _VISITED_ROW)
        values.store(builder.add(values_address, offset))
        _add_lanes(builder, sums, values >> 16 << _compute_value_shifts(builder, builder.sub(words_end, position)))
        _add_lanes(builder, counts, values.compare("!=", _VISITED_ROW))
    return tuple(Lanes(builder, builder.load(pointer)).sum_lanes() for pointer in (sums, counts))


def compute_updated_rows(values, value_shifts, steps, count_increments, dithers):
    """Add `step * value / sqrt(count + _COUNT_OFFSET)`, which has DITHER_BITS fractional bits, to each weight."""
    counts = ((values & 0xFFFF) + count_increments).clamp(0, _MAX_COUNT)
    # This is `estimate_inverse_root`.
    bits = (counts + _COUNT_OFFSET).convert("sitofp", FLOAT_LANES).convert("bitcast", INTEGER_LANES)
    inverse_roots = (Lanes(values.builder, INVERSE_ROOT_BITS) - (bits >> 1)).convert("bitcast", FLOAT_LANES)
    changes = inverse_roots.multiply_floats(steps).convert("fptosi", INTEGER_LANES)
    weights = (values >> 16) + ((changes << value_shifts) + (dithers & (1 << DITHER_BITS) - 1) >> DITHER_BITS)
    return weights.clamp(-_MAX_WEIGHT, _MAX_WEIGHT) << 16 | counts


@define_intrinsic(types.none(int64, int64, int64, float32, int64, int64))
def update_rows(builder, features_address, values_address, words_end, step, count_increment, dither_seed):
    values, dithers = load_lanes(builder, values_address), load_lanes(builder, features_address) + dither_seed
    shifts = _compute_value_shifts(builder, words_end)
    compute_updated_rows(values, shifts, step, count_increment, dithers).store(values_address)


@define_intrinsic(types.none(int64, int64, int64))
def put_rows(builder, rows_address, features_address, values_address):
    """Write the rows back, from the last lane to the first, because only a feature's first occurrence has its row."""
    for lane, address in _iterate_row_addresses(builder, rows_address, features_address, range(LANE_COUNT)[::-1]):
        store_value(builder, address, load_value(builder, values_address, INT32, 4 * lane))
