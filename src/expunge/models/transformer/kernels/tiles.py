"""The innermost loops of the matrix products, in LLVM IR. Addresses and strides are in bytes.

A packed int8 matrix of shape (depth, width) has the layout `[width / 64][depth / 4][64][4]`. Each group of 64 columns
is a panel.
"""

# mypy: disable-error-code="no-untyped-def, no-untyped-call, untyped-decorator, call-arg"

from llvmlite import ir
from numba import boolean, int64, types
from numba.core import cgutils
from numba.core.registry import cpu_target

from expunge.models.kernels.intrinsics import define_intrinsic, load_value, store_value
from expunge.models.kernels.lanes import FLOAT_LANES, INT32, INTEGER_LANES, LANE_COUNT, Lanes
from expunge.models.transformer.kernels.vectors import VECTOR, call_function, emit_multiply_add, shuffle_lanes

PANEL_WIDTH = 64
INTEGER_TILE_HEIGHT = 6
FLOAT_TILE_HEIGHT = 8
_VECTOR_SIZE = 4 * LANE_COUNT
_PANEL_VECTOR_COUNT = PANEL_WIDTH // LANE_COUNT
_CPU_FEATURES = cpu_target.target_context.codegen().magic_tuple()[2].split(",")
_HAS_VNNI = "+avx512vnni" in _CPU_FEATURES
# The accumulators of one pass over a panel must fit the registers.
_VECTORS_PER_PASS = _PANEL_VECTOR_COUNT if _HAS_VNNI else 1


def _add_offset(builder, address, index, stride):
    index, stride = (address.type(value) if isinstance(value, int) else value for value in (index, stride))
    return builder.add(address, builder.mul(index, stride))


def _load_repeated(builder, address, value_type):
    return Lanes(builder, load_value(builder, address, value_type)).value


def _add_byte_products(builder, sums, unsigned_bytes, signed_bytes):
    """Add the four products of each lane's bytes to the lane, exactly."""
    if _HAS_VNNI:
        return call_function(builder, "llvm.x86.avx512.vpdpbusd.512", sums, unsigned_bytes, signed_bytes)
    # LLVM compiles this to a multiply-add of 16-bit pairs.
    short_type, wide_type = (ir.VectorType(ir.IntType(bits), 2 * LANE_COUNT) for bits in (16, 32))
    left, right = (builder.bitcast(value, short_type) for value in (unsigned_bytes, signed_bytes))
    eight = short_type(8)
    for pair in (
        (builder.and_(left, short_type(255)), builder.ashr(builder.shl(right, eight), eight)),
        (builder.lshr(left, eight), builder.ashr(right, eight)),
    ):
        products = builder.mul(*(builder.sext(value, wide_type) for value in pair))
        halves = (shuffle_lanes(builder, products, products, range(start, 2 * LANE_COUNT, 2)) for start in (0, 1))
        sums = builder.add(sums, builder.add(*halves))
    return sums


def _prefetch_line(builder, address):
    function_type = ir.FunctionType(ir.VoidType(), [cgutils.voidptr_t, INT32, INT32, INT32])
    function = cgutils.get_or_insert_function(builder.module, function_type, "llvm.prefetch.p0")
    # The constants select a read, into the second cache level, of data.
    builder.call(function, [builder.inttoptr(address, cgutils.voidptr_t), INT32(0), INT32(2), INT32(1)])


def _create_accumulators(builder, row_count, column_count, vector_type):
    cells = [(row, column) for row in range(row_count) for column in range(column_count)]
    return {cell: cgutils.alloca_once_value(builder, vector_type(None)) for cell in cells}


@define_intrinsic(types.none(*[int64] * 10, boolean))
def multiply_integer_tile(
    builder, values, row_stride, group_stride, row_terms, panel, column_terms, depth, output, width, next_panel, adds
):
    """Write INTEGER_TILE_HEIGHT rows of `(values - zero_point) @ panel * row_scale * column_scale + bias`.

    A row of `values` has `depth` uint8, in groups of four. `row_terms` has each row's scale and negated zero point.
    `column_terms` has the columns' sums, scales and biases, in rows of `width` float32 like `output`. If the tile
    `adds`, the output takes the place of the biases. A quarter of a panel is prefetched from `next_panel`.
    """
    stride = builder.mul(width, width.type(4))
    rows = [_add_offset(builder, values, row, row_stride) for row in range(INTEGER_TILE_HEIGHT)]
    for row in range(INTEGER_TILE_HEIGHT):
        for column in range(_PANEL_VECTOR_COUNT):
            _prefetch_line(
                builder, _add_offset(builder, _add_offset(builder, output, row, stride), column, _VECTOR_SIZE)
            )
    with cgutils.for_range(builder, depth.type(_PANEL_VECTOR_COUNT // _VECTORS_PER_PASS)) as outer_loop:
        panel, column_terms, output = (
            _add_offset(builder, address, outer_loop.index, _VECTOR_SIZE) for address in (panel, column_terms, output)
        )
        sums = _create_accumulators(builder, INTEGER_TILE_HEIGHT, _VECTORS_PER_PASS, INTEGER_LANES)
        with cgutils.for_range(builder, builder.lshr(depth, depth.type(2))) as loop:
            _prefetch_line(builder, _add_offset(builder, next_panel, loop.index, _VECTOR_SIZE))
            address = _add_offset(builder, panel, loop.index, 4 * PANEL_WIDTH)
            weights = [load_value(builder, address, INTEGER_LANES, i * _VECTOR_SIZE) for i in range(_VECTORS_PER_PASS)]
            for (row, column), pointer in sums.items():
                if column == 0:
                    inputs = _load_repeated(builder, _add_offset(builder, rows[row], loop.index, group_stride), INT32)
                builder.store(_add_byte_products(builder, builder.load(pointer), inputs, weights[column]), pointer)
        scales, zero_points = (
            [load_value(builder, row_terms, ir.FloatType(), 8 * row + offset) for row in range(INTEGER_TILE_HEIGHT)]
            for offset in (0, 4)
        )
        for column in range(_VECTORS_PER_PASS):
            first_term = _add_offset(builder, column_terms, column, _VECTOR_SIZE)
            *terms, biases = (_add_offset(builder, first_term, term, stride) for term in range(3))
            column_sum, column_scale = (load_value(builder, address, FLOAT_LANES) for address in terms)
            for row in range(INTEGER_TILE_HEIGHT):
                value = builder.sitofp(builder.load(sums[row, column]), FLOAT_LANES)
                value = emit_multiply_add(builder, Lanes(builder, zero_points[row]).value, column_sum, value)
                value = builder.fmul(value, Lanes(builder, scales[row]).value)
                address = _add_offset(builder, _add_offset(builder, output, row, stride), column, _VECTOR_SIZE)
                addend = load_value(builder, builder.select(adds, address, biases), FLOAT_LANES)
                store_value(builder, address, emit_multiply_add(builder, value, column_scale, addend))


@define_intrinsic(VECTOR(int64, int64))
def sum_packed_columns(builder, address, depth):
    """Return the sums of LANE_COUNT columns of a panel."""
    sums = cgutils.alloca_once_value(builder, INTEGER_LANES(None))
    with cgutils.for_range(builder, builder.lshr(depth, depth.type(2))) as loop:
        weights = load_value(builder, _add_offset(builder, address, loop.index, 4 * PANEL_WIDTH), INTEGER_LANES)
        builder.store(_add_byte_products(builder, builder.load(sums), INTEGER_LANES(0x01010101), weights), sums)
    return builder.sitofp(builder.load(sums), FLOAT_LANES)


@define_intrinsic(types.none(int64, VECTOR, VECTOR, VECTOR, VECTOR))
def store_packed_rows(builder, address, first, second, third, fourth):
    """Write the low bytes of four rows of LANE_COUNT columns to a panel."""
    packed = Lanes(builder, 0)
    for index, row in enumerate((first, second, third, fourth)):
        packed |= (Lanes(builder, row).convert("bitcast", INTEGER_LANES) & 255) << 8 * index
    packed.store(address)


@define_intrinsic(types.none(int64, int64, int64))
def pack_byte_rows(builder, source, source_stride, target):
    """Subtract 128 from four rows of PANEL_WIDTH uint8, and write them to a panel."""
    byte_type = ir.VectorType(ir.IntType(8), PANEL_WIDTH)
    rows = [load_value(builder, _add_offset(builder, source, row, source_stride), byte_type) for row in range(4)]
    rows = [builder.xor(row, byte_type(-128)) for row in rows]
    pairs = [shuffle_lanes(builder, *pair, range(2 * PANEL_WIDTH)) for pair in (rows[:2], rows[2:])]
    indexes = [row * PANEL_WIDTH + column for column in range(PANEL_WIDTH) for row in range(4)]
    store_value(builder, target, shuffle_lanes(builder, *pairs, indexes))


@define_intrinsic(types.none(int64, int64))
def transpose_packed_block(builder, source, target):
    """Copy 16 rows of 16 columns of a panel to a panel of the transposed matrix."""
    byte_type = ir.VectorType(ir.IntType(8), _VECTOR_SIZE)
    rows = [load_value(builder, source, byte_type, index * 4 * PANEL_WIDTH) for index in range(4)]
    rows = [shuffle_lanes(builder, *pair, range(2 * _VECTOR_SIZE)) for pair in (rows[:2], rows[2:])]
    for group in range(4):
        indexes = [row // 4 * 64 + (4 * group + column) * 4 + row % 4 for row in range(16) for column in range(4)]
        store_value(
            builder, _add_offset(builder, target, group, 4 * PANEL_WIDTH), shuffle_lanes(builder, *rows, indexes)
        )


@define_intrinsic(types.none(int64, int64, int64, int64))
def transpose_float_block(builder, source, source_stride, target, target_stride):
    """Transpose LANE_COUNT rows of LANE_COUNT float32."""
    rows = [load_value(builder, _add_offset(builder, source, i, source_stride), FLOAT_LANES) for i in range(LANE_COUNT)]
    half = LANE_COUNT // 2
    orders = [[start + i // 2 + i % 2 * LANE_COUNT for i in range(LANE_COUNT)] for start in (0, half)]
    for _ in range(half.bit_length()):
        rows = [shuffle_lanes(builder, rows[i], rows[i + half], order) for i in range(half) for order in orders]
    for index, row in enumerate(rows):
        store_value(builder, _add_offset(builder, target, index, target_stride), row)


def _define_float_tile(vector_count):
    @define_intrinsic(types.none(*[int64] * 8, boolean))
    def multiply_float_tile(
        builder, left, row_stride, depth_stride, right, right_stride, output, output_stride, depth, accumulates
    ):
        """Write, or add, FLOAT_TILE_HEIGHT rows of `left @ right`. Each sum starts at 0, and ascends in depth."""
        sums = _create_accumulators(builder, FLOAT_TILE_HEIGHT, vector_count, FLOAT_LANES)
        with cgutils.for_range(builder, depth) as loop:
            left = _add_offset(builder, left, loop.index, depth_stride)
            right = _add_offset(builder, right, loop.index, right_stride)
            vectors = [load_value(builder, right, FLOAT_LANES, index * _VECTOR_SIZE) for index in range(vector_count)]
            for (row, column), pointer in sums.items():
                if column == 0:
                    factor = _load_repeated(builder, _add_offset(builder, left, row, row_stride), ir.FloatType())
                builder.store(emit_multiply_add(builder, factor, vectors[column], builder.load(pointer)), pointer)
        with builder.if_else(accumulates) as branches:
            for branch, adds in zip(branches, (True, False), strict=True):
                with branch:
                    for (row, column), pointer in sums.items():
                        address = _add_offset(builder, output, row, output_stride)
                        address, value = _add_offset(builder, address, column, _VECTOR_SIZE), builder.load(pointer)
                        value = builder.fadd(load_value(builder, address, FLOAT_LANES), value) if adds else value
                        store_value(builder, address, value)

    return multiply_float_tile


multiply_narrow_tile, multiply_wide_tile = _define_float_tile(1), _define_float_tile(2)
