"""Operations that Numba lacks, in portable LLVM IR. An `address` is an integer, as in `array.ctypes.data`."""

# mypy: disable-error-code="no-untyped-def, no-untyped-call, untyped-decorator"

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

COPY_SIZE = 128
FOLD_SIZE = 64
TOKEN_COPY_SIZE = 16
# Characters that are written in place of a letter. "1" can stand for "i" or "l", so all three become one.
LOOKALIKES = {"0": "o", "1": "i", "l": "i", "L": "i", "3": "e", "4": "a", "@": "a", "5": "s", "$": "s", "7": "t"}

_BYTE = ir.IntType(8)


def _load(builder, address, value_type):
    return builder.load(builder.inttoptr(address, value_type.as_pointer()), align=1)


def _store(builder, address, value):
    builder.store(value, builder.inttoptr(address, value.type.as_pointer()), align=1)


@intrinsic
def load_uint64(typing_context, address):
    """Read 8 little-endian bytes at any alignment."""

    def generate_code(context, builder, signature, arguments):
        return _load(builder, arguments[0], ir.IntType(64))

    return types.uint64(types.int64), generate_code


@intrinsic
def count_trailing_zeros(typing_context, value):
    def generate_code(context, builder, signature, arguments):
        return builder.cttz(arguments[0], cgutils.false_bit)

    return types.int64(types.uint64), generate_code


@intrinsic
def count_set_bits(typing_context, value):
    def generate_code(context, builder, signature, arguments):
        return builder.ctpop(arguments[0])

    return types.int64(types.uint64), generate_code


@intrinsic
def prefetch_address(typing_context, address):
    def generate_code(context, builder, signature, arguments):
        integer = ir.IntType(32)
        function_type = ir.FunctionType(ir.VoidType(), [cgutils.voidptr_t, integer, integer, integer])
        function = cgutils.get_or_insert_function(builder.module, function_type, "llvm.prefetch.p0")
        # The constants select a read, into all cache levels, of data.
        builder.call(function, [builder.inttoptr(arguments[0], cgutils.voidptr_t), integer(0), integer(3), integer(1)])
        return context.get_dummy_value()

    return types.none(types.int64), generate_code


@intrinsic
def copy_chunk(typing_context, source_address, target_address):
    """Copy COPY_SIZE bytes, and return the index of the first one that is not ASCII, or COPY_SIZE."""

    def generate_code(context, builder, signature, arguments):
        chunk = _load(builder, arguments[0], ir.VectorType(_BYTE, COPY_SIZE))
        _store(builder, arguments[1], chunk)
        mask = builder.bitcast(builder.icmp_signed("<", chunk, chunk.type(None)), ir.IntType(COPY_SIZE))
        return builder.trunc(builder.cttz(mask, cgutils.false_bit), ir.IntType(64))

    return types.int64(types.int64, types.int64), generate_code


@intrinsic
def fold_chunk(typing_context, address):
    """Lowercase FOLD_SIZE bytes in place, and return a bit mask of the letters, digits and bytes beyond ASCII."""

    def generate_code(context, builder, signature, arguments):
        chunk = _load(builder, arguments[0], ir.VectorType(_BYTE, FOLD_SIZE))

        def repeat_byte(value):
            return chunk.type([_BYTE(value)] * FOLD_SIZE)

        def match_range(vector, first, count):
            return builder.icmp_unsigned("<", builder.sub(vector, repeat_byte(ord(first))), repeat_byte(count))

        lowercase = builder.or_(chunk, repeat_byte(0x20))
        is_letter = match_range(lowercase, "a", 26)
        _store(builder, arguments[0], builder.select(is_letter, lowercase, chunk))
        is_alphanumeric = builder.or_(is_letter, match_range(chunk, "0", 10))
        is_token_byte = builder.or_(is_alphanumeric, builder.icmp_signed("<", chunk, repeat_byte(0)))
        return builder.bitcast(is_token_byte, ir.IntType(FOLD_SIZE))

    return types.uint64(types.int64), generate_code


@intrinsic
def replace_lookalikes(typing_context, address):
    """Apply LOOKALIKES to FOLD_SIZE bytes in place."""

    def generate_code(context, builder, signature, arguments):
        chunk = result = _load(builder, arguments[0], ir.VectorType(_BYTE, FOLD_SIZE))
        for pair in LOOKALIKES.items():
            source, target = (chunk.type([_BYTE(ord(character))] * FOLD_SIZE) for character in pair)
            result = builder.select(builder.icmp_unsigned("==", chunk, source), target, result)
        _store(builder, arguments[0], result)
        return context.get_dummy_value()

    return types.none(types.int64), generate_code


@intrinsic
def copy_token_chunk(typing_context, source_address, target_address):
    """Copy TOKEN_COPY_SIZE bytes."""

    def generate_code(context, builder, signature, arguments):
        _store(builder, arguments[1], _load(builder, arguments[0], ir.VectorType(_BYTE, TOKEN_COPY_SIZE)))
        return context.get_dummy_value()

    return types.none(types.int64, types.int64), generate_code
