"""A Numba type for LANE_COUNT float32 values. In its operations, a scalar is rounded to float32 and repeated.

The IR is portable: LLVM splits a vector for a CPU with narrower registers, and the results are the same.
"""

# mypy: disable-error-code="no-untyped-def, no-untyped-call, untyped-decorator, misc"

import functools
import operator
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
from llvmlite import ir
from numba import float32, types
from numba.core import cgutils
from numba.extending import intrinsic, lower_builtin, models, register_model, type_callable

from expunge.data.kernels.kernel_sources import Function, track_sources
from expunge.models.kernels.compiler import compile_kernel, declare_input, declare_output
from expunge.models.kernels.intrinsics import load_value, store_value
from expunge.models.kernels.lanes import FLOAT_LANES, INT32, INTEGER_LANES, LANE_COUNT, Lanes

Vector = Any
# Adding this rounds a float32 to an integer, which is then in the low bits of the sum.
ROUNDING_OFFSET = 1.5 * 2.0**23
INPUT_VECTOR, INPUT_MATRIX = declare_input(np.float32), declare_input(np.float32, 2)
OUTPUT_VECTOR, OUTPUT_MATRIX = declare_output(np.float32), declare_output(np.float32, 2)

_track_encoder_sources = track_sources(*Path(__file__).parent.glob("*.py"))


def compile_encoder_kernel(*argument_types: Any) -> Callable[[Function], Function]:
    return lambda function: compile_kernel(argument_types)(_track_encoder_sources(function))


class VectorType(types.Type):
    pass


VECTOR = VectorType("float32x16")


@register_model(VectorType)
class _VectorModel(models.PrimitiveModel):
    def __init__(self, manager, numba_type):
        super().__init__(manager, numba_type, FLOAT_LANES)


def _convert_operands(context, builder, argument_types, arguments):
    return [
        value if value_type == VECTOR else Lanes(builder, context.cast(builder, value, value_type, float32)).value
        for value_type, value in zip(argument_types, arguments, strict=True)
    ]


def _define_vector_function(return_type):
    """Make `function(builder, *vectors)`, which emits IR, callable in kernels."""

    def define_function(function):
        def generate_code(context, builder, signature, arguments):
            return function(builder, *_convert_operands(context, builder, signature.args, arguments))

        def resolve_types(_, *argument_types):
            return return_type(*argument_types), generate_code

        return intrinsic(functools.update_wrapper(resolve_types, function))

    return define_function


def _define_operator(function, instruction):
    def generate_code(context, builder, signature, arguments):
        return getattr(builder, instruction)(*_convert_operands(context, builder, signature.args, arguments))

    type_callable(function)(lambda _: lambda left, right: VECTOR if VECTOR in (left, right) else None)
    for operand_types in ((VectorType, VectorType), (VectorType, types.Number), (types.Number, VectorType)):
        lower_builtin(function, *operand_types)(generate_code)


for _name, _instruction in {"add": "fadd", "sub": "fsub", "mul": "fmul", "truediv": "fdiv"}.items():
    _define_operator(getattr(operator, _name), _instruction)
    _define_operator(getattr(operator, f"i{_name}"), _instruction)


def call_function(builder, name, *arguments):
    """Call the LLVM intrinsic `name`, which returns the type of its first argument."""
    function_type = ir.FunctionType(arguments[0].type, [argument.type for argument in arguments])
    return builder.call(cgutils.get_or_insert_function(builder.module, function_type, name), arguments)


def emit_multiply_add(builder, left, right, addend):
    return call_function(builder, f"llvm.fma.v{LANE_COUNT}f32", left, right, addend)


def shuffle_lanes(builder, first, second, indexes):
    indexes = list(indexes)
    return builder.shuffle_vector(first, second, ir.VectorType(INT32, len(indexes))(indexes))


def _emit_maximum(builder, left, right):
    return builder.select(builder.fcmp_ordered(">", left, right), left, right)


def _emit_minimum(builder, left, right):
    return builder.select(builder.fcmp_ordered("<", left, right), left, right)


def _define_reduction(combine):
    def reduce_lanes(builder, vector):
        while (half := vector.type.count // 2) > 0:
            halves = (shuffle_lanes(builder, vector, vector, range(start, start + half)) for start in (0, half))
            vector = combine(builder, *halves)
        return builder.extract_element(vector, INT32(0))

    return _define_vector_function(float32)(reduce_lanes)


multiply_add = _define_vector_function(VECTOR)(emit_multiply_add)
select_maximum = _define_vector_function(VECTOR)(_emit_maximum)
select_minimum = _define_vector_function(VECTOR)(_emit_minimum)
reduce_sum = _define_reduction(ir.IRBuilder.fadd)
reduce_maximum = _define_reduction(_emit_maximum)
reduce_minimum = _define_reduction(_emit_minimum)


@_define_vector_function(VECTOR)
def repeat_scalar(builder, vector):
    return vector


@_define_vector_function(VECTOR)
def compute_magnitude(builder, vector):
    return call_function(builder, f"llvm.fabs.v{LANE_COUNT}f32", vector)


@_define_vector_function(VECTOR)
def compute_root(builder, vector):
    return call_function(builder, f"llvm.sqrt.v{LANE_COUNT}f32", vector)


@_define_vector_function(VECTOR)
def scale_by_power(builder, vector, rounded):
    """Return `vector * 2^n`, which must be a normal number, where `rounded` is `n + ROUNDING_OFFSET`."""
    vector, rounded = (Lanes(builder, value).convert("bitcast", INTEGER_LANES) for value in (vector, rounded))
    return (vector + (rounded << 23)).convert("bitcast", FLOAT_LANES).value


def _get_address(context, builder, array_type, array, index):
    data = context.make_array(array_type)(context, builder, array).data
    return builder.ptrtoint(builder.gep(data, [index]), ir.IntType(64))


@intrinsic
def load_vector(_, array, index):
    """Read from a contiguous float32 array. `index` counts elements, across all axes."""

    def generate_code(context, builder, _, arguments):
        return load_value(builder, _get_address(context, builder, array, *arguments), FLOAT_LANES)

    return VECTOR(array, types.int64), generate_code


@intrinsic
def store_vector(_, array, index, vector):
    """An array of bytes receives the low byte of each lane, which is `n` for the value `n + ROUNDING_OFFSET`."""

    def generate_code(context, builder, _, arguments):
        value = arguments[2]
        if array.dtype != float32:
            value = builder.trunc(builder.bitcast(value, INTEGER_LANES), ir.VectorType(ir.IntType(8), LANE_COUNT))
        store_value(builder, _get_address(context, builder, array, *arguments[:2]), value)
        return context.get_dummy_value()

    return types.none(array, types.int64, VECTOR), generate_code


@intrinsic
def get_address(_, array, index):
    def generate_code(context, builder, _, arguments):
        return _get_address(context, builder, array, *arguments)

    return types.int64(array, types.int64), generate_code
