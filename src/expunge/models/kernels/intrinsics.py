"""Operations that Numba lacks, in portable LLVM IR. An `address` is an integer, as in `array.ctypes.data`."""

# mypy: disable-error-code="no-untyped-def, no-untyped-call, untyped-decorator"

import functools

from llvmlite import ir
from numba import int64, types, uint32, uint64
from numba.core import cgutils
from numba.extending import intrinsic

COPY_SIZE = 128
FOLD_SIZE = 64
TOKEN_COPY_SIZE = 16
# Characters that are written in place of a letter. "1" can stand for "i" or "l", so all three become one.
LETTER_LOOKALIKES = {"l": "i", "L": "i", "@": "a"}
NUMBER_LOOKALIKES = {"0": "o", "1": "i", "3": "e", "4": "a", "5": "s", "$": "s", "7": "t"}
# Represents "$" in a token. Tokenization keeps it, as it does every byte beyond ASCII, and valid UTF-8 never has it.
DOLLAR_BYTE = 0xC0

_BYTE = ir.IntType(8)
_FOLD_CHUNK = ir.VectorType(_BYTE, FOLD_SIZE)


def define_intrinsic(signature):
    """Make `function(builder, *arguments)`, which emits IR and returns the result's values, callable in kernels."""

    def define_function(function):
        def generate_code(context, builder, call_signature, arguments):
            result = function(builder, *arguments)
            if isinstance(result, tuple):
                return context.make_tuple(builder, signature.return_type, result)
            return context.get_dummy_value() if result is None else result

        def resolve_types(*arguments):
            return signature, generate_code

        # Numba reads the parameters from here. Its typing context takes the position of `builder`.
        return intrinsic(functools.update_wrapper(resolve_types, function))

    return define_function


def load_value(builder, address, value_type, offset=0):
    pointer = builder.inttoptr(builder.add(address, address.type(offset)), value_type.as_pointer())
    return builder.load(pointer, align=1)


def store_value(builder, address, value):
    builder.store(value, builder.inttoptr(address, value.type.as_pointer()), align=1)


def _repeat_byte(value):
    return _FOLD_CHUNK([_BYTE(value)] * FOLD_SIZE)


def _match_range(builder, chunk, first_character, count):
    return builder.icmp_unsigned("<", builder.sub(chunk, _repeat_byte(ord(first_character))), _repeat_byte(count))


@define_intrinsic(uint64(int64))
def load_uint64(builder, address):
    """Read 8 little-endian bytes at any alignment."""
    return load_value(builder, address, ir.IntType(64))


@define_intrinsic(types.none(int64, uint64))
def store_uint64(builder, address, value):
    store_value(builder, address, value)


@define_intrinsic(int64(uint64))
def count_leading_zeros(builder, value):
    return builder.ctlz(value, cgutils.false_bit)


@define_intrinsic(int64(uint64))
def count_trailing_zeros(builder, value):
    return builder.cttz(value, cgutils.false_bit)


@define_intrinsic(int64(uint64))
def count_set_bits(builder, value):
    return builder.ctpop(value)


@define_intrinsic(types.none(int64))
def prefetch_address(builder, address):
    integer = ir.IntType(32)
    function_type = ir.FunctionType(ir.VoidType(), [cgutils.voidptr_t, integer, integer, integer])
    function = cgutils.get_or_insert_function(builder.module, function_type, "llvm.prefetch.p0")
    # The constants select a read, into all cache levels, of data.
    builder.call(function, [builder.inttoptr(address, cgutils.voidptr_t), integer(0), integer(3), integer(1)])


@define_intrinsic(int64(int64, int64))
def copy_chunk(builder, source_address, target_address):
    """Copy COPY_SIZE bytes, and return the index of the first one that is not ASCII, or COPY_SIZE."""
    chunk = load_value(builder, source_address, ir.VectorType(_BYTE, COPY_SIZE))
    store_value(builder, target_address, chunk)
    mask = builder.bitcast(builder.icmp_signed("<", chunk, chunk.type(None)), ir.IntType(COPY_SIZE))
    return builder.trunc(builder.cttz(mask, cgutils.false_bit), ir.IntType(64))


@define_intrinsic(uint64(int64))
def fold_chunk(builder, address):
    """Lowercase FOLD_SIZE bytes in place, and return a bit mask of the letters, digits and bytes beyond ASCII."""
    chunk = load_value(builder, address, _FOLD_CHUNK)
    lowercase = builder.or_(chunk, _repeat_byte(0x20))
    is_letter = _match_range(builder, lowercase, "a", 26)
    store_value(builder, address, builder.select(is_letter, lowercase, chunk))
    is_alphanumeric = builder.or_(is_letter, _match_range(builder, chunk, "0", 10))
    is_token_byte = builder.or_(is_alphanumeric, builder.icmp_signed("<", chunk, _repeat_byte(0)))
    return builder.bitcast(is_token_byte, ir.IntType(FOLD_SIZE))


def _define_replacement(replacements):
    """Return an intrinsic that applies `replacements` to the FOLD_SIZE bytes at an address, in place."""

    @define_intrinsic(types.none(int64))
    def replace_characters(builder, address):
        chunk = result = load_value(builder, address, _FOLD_CHUNK)
        for pair in replacements.items():
            source, target = (_repeat_byte(ord(character)) for character in pair)
            result = builder.select(builder.icmp_unsigned("==", chunk, source), target, result)
        store_value(builder, address, result)

    return replace_characters


replace_all_lookalikes = _define_replacement(LETTER_LOOKALIKES | NUMBER_LOOKALIKES)
replace_letter_lookalikes = _define_replacement(LETTER_LOOKALIKES | {"$": chr(DOLLAR_BYTE)})


@define_intrinsic(uint64(int64))
def find_number_bytes(builder, address):
    """Return a bit mask of the digits and the DOLLAR_BYTE values among FOLD_SIZE bytes."""
    chunk = load_value(builder, address, _FOLD_CHUNK)
    is_dollar = builder.icmp_unsigned("==", chunk, _repeat_byte(DOLLAR_BYTE))
    return builder.bitcast(builder.or_(_match_range(builder, chunk, "0", 10), is_dollar), ir.IntType(FOLD_SIZE))


@define_intrinsic(types.none(int64, int64))
def copy_token_chunk(builder, source_address, target_address):
    """Copy TOKEN_COPY_SIZE bytes."""
    store_value(builder, target_address, load_value(builder, source_address, ir.VectorType(_BYTE, TOKEN_COPY_SIZE)))


@define_intrinsic(types.none(int64, uint64, uint32))
def store_widened_bytes(builder, address, packed_bytes, offset):
    """Write each of the eight bytes of `packed_bytes`, plus `offset`, as a uint32."""
    vector_type = ir.VectorType(offset.type, 8)
    values = builder.zext(builder.bitcast(packed_bytes, ir.VectorType(_BYTE, 8)), vector_type)
    offsets = builder.insert_element(vector_type(None), offset, offset.type(0))
    store_value(builder, address, builder.add(values, builder.shuffle_vector(offsets, offsets, vector_type(None))))
