"""Vectors of LANE_COUNT 32-bit values, for intrinsics.

Numba widens integer arithmetic to 64 bits, and its vectorizer suits long loops, while a text has about 100 features.
The IR is portable: LLVM splits a vector for a CPU with narrower registers, and the results are the same.
"""

# mypy: disable-error-code="no-untyped-def, no-untyped-call, untyped-decorator"

from llvmlite import ir
from numba import int64, types, uint32

from expunge.models.kernels.intrinsics import call_function, define_intrinsic, load_value, store_value

LANE_COUNT = 16
INT32 = ir.IntType(32)
INTEGER_LANES = ir.VectorType(INT32, LANE_COUNT)
FLOAT_LANES = ir.VectorType(ir.FloatType(), LANE_COUNT)


def _define_operator(instruction):
    def apply_operator(self, other):
        return Lanes(self.builder, getattr(self.builder, instruction)(self.value, Lanes(self.builder, other).value))

    return apply_operator


class Lanes:
    """Its operators emit signed, wrapping integer instructions. A scalar operand is repeated in every lane."""

    value: ir.Value

    def __init__(self, builder, value):
        if isinstance(value, Lanes):
            value = value.value
        elif isinstance(value, int | list):
            value = INTEGER_LANES(value)
        elif not isinstance(value.type, ir.VectorType):
            scalar = builder.trunc(value, INT32) if isinstance(value.type, ir.IntType) else value
            vector = builder.insert_element(ir.VectorType(scalar.type, LANE_COUNT)(None), scalar, INT32(0))
            value = builder.shuffle_vector(vector, vector, INTEGER_LANES(0))
        self.builder, self.value = builder, value

    __add__, __sub__, __mul__ = map(_define_operator, ("add", "sub", "mul"))
    __and__, __or__, __xor__ = map(_define_operator, ("and_", "or_", "xor"))
    __lshift__, __rshift__, shift_right_unsigned = map(_define_operator, ("shl", "ashr", "lshr"))
    multiply_floats = _define_operator("fmul")

    def convert(self, instruction, vector_type):
        return Lanes(self.builder, getattr(self.builder, instruction)(self.value, vector_type))

    def compare(self, operator, other):
        """Return 1 in the lanes in which the comparison holds, and 0 in the others."""
        condition = self.builder.icmp_signed(operator, self.value, Lanes(self.builder, other).value)
        return Lanes(self.builder, self.builder.zext(condition, INTEGER_LANES))

    def clamp(self, minimum, maximum):
        value = self.value
        for operator, limit in (("<", INTEGER_LANES(minimum)), (">", INTEGER_LANES(maximum))):
            value = self.builder.select(self.builder.icmp_signed(operator, value, limit), limit, value)
        return Lanes(self.builder, value)

    def sum_lanes(self):
        """Return the sum as an int64."""
        values = self.builder.sext(self.value, ir.VectorType(ir.IntType(64), LANE_COUNT))
        return call_function(self.builder, f"llvm.vector.reduce.add.v{LANE_COUNT}i64", ir.IntType(64), values)

    def store(self, address):
        store_value(self.builder, address, self.value)


def load_lanes(builder, address):
    return Lanes(builder, load_value(builder, address, INTEGER_LANES))


@define_intrinsic(types.none(int64, int64))
def copy_lanes(builder, source_address, target_address):
    load_lanes(builder, source_address).store(target_address)


@define_intrinsic(types.none(int64, uint32))
def fill_lanes(builder, address, value):
    Lanes(builder, value).store(address)
