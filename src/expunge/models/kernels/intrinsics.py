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
LETTER_LOOKALIKES = {"l": "i", "L": "i", "@": "a"}
NUMBER_LOOKALIKES = {"0": "o", "1": "i", "3": "e", "4": "a", "5": "s", "$": "s", "7": "t"}
# Represents "$" in a token. Tokenization keeps it, as it does every byte beyond ASCII, and valid UTF-8 never has it.
DOLLAR_BYTE = 0xC0

_BYTE = ir.IntType(8)


def _load(builder, address, value_type):
    return builder.load(builder.inttoptr(address, value_type.as_pointer()), align=1)


def _store(builder, address, value):
    builder.store(value, builder.inttoptr(address, value.type.as_pointer()), align=1)


def _repeat_byte(value):
    return ir.VectorType(_BYTE, FOLD_SIZE)([_BYTE(value)] * FOLD_SIZE)


def _match_range(builder, chunk, first_character, count):
    return builder.icmp_unsigned("<", builder.sub(chunk, _repeat_byte(ord(first_character))), _repeat_byte(count))


@intrinsic
def load_uint64(typing_context, address):
    """Read 8 little-endian bytes at any alignment."""

    def generate_code(context, builder, signature, arguments):
        return _load(builder, arguments[0], ir.IntType(64))

    return types.uint64(types.int64), generate_code


@intrinsic
def store_uint64(typing_context, address, value):
    def generate_code(context, builder, signature, arguments):
        _store(builder, *arguments)
        return context.get_dummy_value()

    return types.none(types.int64, types.uint64), generate_code


@intrinsic
def count_leading_zeros(typing_context, value):
    def generate_code(context, builder, signature, arguments):
        return builder.ctlz(arguments[0], cgutils.false_bit)

    return types.int64(types.uint64), generate_code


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

        lowercase = builder.or_(chunk, _repeat_byte(0x20))
        is_letter = _match_range(builder, lowercase, "a", 26)
        _store(builder, arguments[0], builder.select(is_letter, lowercase, chunk))
        is_alphanumeric = builder.or_(is_letter, _match_range(builder, chunk, "0", 10))
        is_token_byte = builder.or_(is_alphanumeric, builder.icmp_signed("<", chunk, _repeat_byte(0)))
        return builder.bitcast(is_token_byte, ir.IntType(FOLD_SIZE))

    return types.uint64(types.int64), generate_code


def _define_replacement(replacements):
    """Return an intrinsic that applies `replacements` to the FOLD_SIZE bytes at an address, in place."""

    @intrinsic
    def replace_characters(typing_context, address):
        def generate_code(context, builder, signature, arguments):
            chunk = result = _load(builder, arguments[0], ir.VectorType(_BYTE, FOLD_SIZE))
            for pair in replacements.items():
                source, target = (_repeat_byte(ord(character)) for character in pair)
                result = builder.select(builder.icmp_unsigned("==", chunk, source), target, result)
            _store(builder, arguments[0], result)
            return context.get_dummy_value()

        return types.none(types.int64), generate_code

    return replace_characters


replace_all_lookalikes = _define_replacement(LETTER_LOOKALIKES | NUMBER_LOOKALIKES)
replace_letter_lookalikes = _define_replacement(LETTER_LOOKALIKES | {"$": chr(DOLLAR_BYTE)})


@intrinsic
def find_number_bytes(typing_context, address):
    """Return a bit mask of the digits and the DOLLAR_BYTE values among FOLD_SIZE bytes."""

    def generate_code(context, builder, signature, arguments):
        chunk = _load(builder, arguments[0], ir.VectorType(_BYTE, FOLD_SIZE))
        is_dollar = builder.icmp_unsigned("==", chunk, _repeat_byte(DOLLAR_BYTE))
        return builder.bitcast(builder.or_(_match_range(builder, chunk, "0", 10), is_dollar), ir.IntType(FOLD_SIZE))

    return types.uint64(types.int64), generate_code


@intrinsic
def copy_token_chunk(typing_context, source_address, target_address):
    """Copy TOKEN_COPY_SIZE bytes."""

    def generate_code(context, builder, signature, arguments):
        _store(builder, arguments[1], _load(builder, arguments[0], ir.VectorType(_BYTE, TOKEN_COPY_SIZE)))
        return context.get_dummy_value()

    return types.none(types.int64, types.int64), generate_code
