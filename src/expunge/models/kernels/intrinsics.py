"""Operations that Numba lacks, in portable LLVM IR. An `address` is an integer, as in `array.ctypes.data`."""

# mypy: disable-error-code="no-untyped-def, no-untyped-call, untyped-decorator"

import functools

from llvmlite import ir
from numba import boolean, int64, types, uint32, uint64
from numba.core import cgutils
from numba.core.registry import cpu_target
from numba.extending import intrinsic

COPY_SIZE = 128
FOLD_SIZE = 64
SPACE = 0x20
# Characters that are written in place of a letter. "1" can stand for "i" or "l", so all three become one.
LETTER_LOOKALIKES = {"l": "i", "L": "i", "@": "a"}
NUMBER_LOOKALIKES = {"0": "o", "1": "i", "3": "e", "4": "a", "5": "s", "$": "s", "7": "t"}
# Represents "$" in a token. Tokenization keeps it, as it does every byte beyond ASCII, and valid UTF-8 never has it.
DOLLAR_BYTE = 0xC0

_FIRST_LEAD_BYTE = 0xC2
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


def call_function(builder, name, result_type, *arguments):
    function_type = ir.FunctionType(result_type, [argument.type for argument in arguments])
    return builder.call(cgutils.get_or_insert_function(builder.module, function_type, name), arguments)


@intrinsic
def get_item_size(typing_context, array):
    """Unlike `array.itemsize`, this is a constant, so that an address takes no multiplication."""
    return int64(array), lambda context, *_: context.get_constant(int64, array.dtype.bitwidth // 8)


def shuffle_vectors(builder, first, second, positions):
    return builder.shuffle_vector(first, second, ir.VectorType(ir.IntType(32), len(positions))(list(positions)))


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


def _convert_to_mask(builder, conditions):
    return builder.bitcast(conditions, ir.IntType(FOLD_SIZE))


def _fold_bytes(builder, chunk):
    """Return `chunk` in lowercase, and whether each byte is a letter, a digit or beyond ASCII."""
    lowercase = builder.or_(chunk, _repeat_byte(0x20))
    is_letter = _match_range(builder, lowercase, "a", 26)
    is_alphanumeric = builder.or_(is_letter, _match_range(builder, chunk, "0", 10))
    is_token_byte = builder.or_(is_alphanumeric, builder.icmp_signed("<", chunk, _repeat_byte(0)))
    return builder.select(is_letter, lowercase, chunk), is_token_byte


@define_intrinsic(uint64(int64))
def fold_chunk(builder, address):
    """Lowercase FOLD_SIZE bytes in place, and return a bit mask of the letters, digits and bytes beyond ASCII."""
    chunk, is_token_byte = _fold_bytes(builder, load_value(builder, address, _FOLD_CHUNK))
    store_value(builder, address, chunk)
    return _convert_to_mask(builder, is_token_byte)


@define_intrinsic(types.UniTuple(uint64, 2)(int64, boolean))
def fold_canonical_chunk(builder, address, keeps_numbers):
    """Like `fold_chunk`, after replacing the lookalikes. Every byte outside the mask becomes a space.

    The second result is a bit mask of the first bytes of characters beyond ASCII.
    """

    def replace_characters(replacements):
        result = chunk
        for pair in replacements.items():
            source, target = (_repeat_byte(ord(character)) for character in pair)
            result = builder.select(builder.icmp_unsigned("==", chunk, source), target, result)
        store_value(builder, address, result)

    chunk = load_value(builder, address, _FOLD_CHUNK)
    with builder.if_else(keeps_numbers) as (with_numbers, without_numbers):
        with with_numbers:
            replace_characters(LETTER_LOOKALIKES | {"$": chr(DOLLAR_BYTE)})
        with without_numbers:
            replace_characters(LETTER_LOOKALIKES | NUMBER_LOOKALIKES)
    folded_chunk, is_token_byte = _fold_bytes(builder, load_value(builder, address, _FOLD_CHUNK))
    store_value(builder, address, builder.select(is_token_byte, folded_chunk, _repeat_byte(SPACE)))
    is_lead_byte = builder.icmp_unsigned(">=", chunk, _repeat_byte(_FIRST_LEAD_BYTE))
    return _convert_to_mask(builder, is_token_byte), _convert_to_mask(builder, is_lead_byte)


@define_intrinsic(uint64(int64))
def find_spaces(builder, address):
    """Return a bit mask of the spaces among FOLD_SIZE bytes."""
    chunk = load_value(builder, address, _FOLD_CHUNK)
    return _convert_to_mask(builder, builder.icmp_unsigned("==", chunk, _repeat_byte(SPACE)))


@define_intrinsic(uint64(int64))
def find_number_bytes(builder, address):
    """Return a bit mask of the digits and the DOLLAR_BYTE values among FOLD_SIZE bytes."""
    chunk = load_value(builder, address, _FOLD_CHUNK)
    is_dollar = builder.icmp_unsigned("==", chunk, _repeat_byte(DOLLAR_BYTE))
    return _convert_to_mask(builder, builder.or_(_match_range(builder, chunk, "0", 10), is_dollar))


def _has_feature(name):
    """All variants of an intrinsic give the same result. Numba's cache is specific to the CPU's features."""
    return f"+{name}" in cpu_target.target_context.codegen().magic_tuple()[2].split(",")


def _has_compression():
    return _has_feature("avx512vbmi2")


def _compress_vector(builder, vector, mask):
    conditions = builder.bitcast(mask, ir.VectorType(ir.IntType(1), vector.type.count))
    name = f"llvm.x86.avx512.mask.compress.v{vector.type.count}{vector.type.element}"
    return call_function(builder, name, vector.type, vector, vector, conditions)


def _load_bit_positions(builder, mask, offset):
    """Return the byte of `mask` from bit `offset` on, and 8 bytes that start with the index of each of its set bits."""
    table = builder.ptrtoint(_get_bit_position_table(builder.module), mask.type)
    byte = builder.and_(builder.lshr(mask, mask.type(offset)), mask.type(0xFF))
    return byte, load_value(builder, builder.add(table, builder.mul(byte, byte.type(8))), ir.VectorType(_BYTE, 8))


def _permute_group(builder, group, indexes):
    """Return the elements `indexes` of 8 bytes or 32-bit words, with an instruction of AVX2."""
    if group.type.element != _BYTE:
        return call_function(builder, "llvm.x86.avx2.permd", group.type, group, builder.zext(indexes, group.type))
    group, indexes = (shuffle_vectors(builder, item, item.type(None), range(16)) for item in (group, indexes))
    group = call_function(builder, "llvm.x86.ssse3.pshuf.b.128", group.type, group, indexes)
    return shuffle_vectors(builder, group, group, range(8))


def _compress_in_steps(builder, source_address, mask, target_address, vector_type):
    """This has no branch: each element is stored, and the next one overwrites it unless it is selected."""
    size = vector_type.element.width // 8
    for lane in range(0, vector_type.count, 8 if _has_feature("avx2") else 1):
        if _has_feature("avx2"):
            bits, indexes = _load_bit_positions(builder, mask, lane)
            group = load_value(builder, source_address, ir.VectorType(vector_type.element, 8), lane * size)
            store_value(builder, target_address, _permute_group(builder, group, indexes))
        else:
            bits = builder.and_(builder.lshr(mask, mask.type(lane)), mask.type(1))
            store_value(builder, target_address, load_value(builder, source_address, vector_type.element, lane * size))
        target_address = builder.add(target_address, builder.mul(builder.ctpop(bits), bits.type(size)))


@define_intrinsic(types.none(int64, uint64, int64))
def compress_chunk(builder, source_address, mask, target_address):
    """Copy those of FOLD_SIZE bytes that `mask` selects. The rest of FOLD_SIZE bytes at the target may change too."""
    if _has_compression():
        chunk = load_value(builder, source_address, _FOLD_CHUNK)
        store_value(builder, target_address, _compress_vector(builder, chunk, mask))
    else:
        _compress_in_steps(builder, source_address, mask, target_address, _FOLD_CHUNK)


@define_intrinsic(uint64(int64, int64, int64))
def copy_changed_words(builder, words_address, base_address, target_address):
    """Compare FOLD_SIZE bytes with the base as 32-bit words, update the base, and return the bit mask of the changes.

    Copy the changed words to the target. The rest of FOLD_SIZE bytes there may change too.
    """
    vector_type = ir.VectorType(ir.IntType(32), FOLD_SIZE // 4)
    words = load_value(builder, words_address, vector_type)
    is_changed = builder.icmp_unsigned("!=", words, load_value(builder, base_address, vector_type))
    store_value(builder, base_address, words)
    mask = builder.zext(builder.bitcast(is_changed, ir.IntType(vector_type.count)), ir.IntType(64))
    if _has_compression():
        store_value(builder, target_address, _compress_vector(builder, words, is_changed))
    else:
        _compress_in_steps(builder, words_address, mask, target_address, vector_type)
    return mask


@define_intrinsic(types.none(int64, uint64, uint32))
def store_bit_positions(builder, address, mask, first_position):
    """Write `first_position` plus the index of each set bit, as a uint32. The rest of FOLD_SIZE values may change too.

    A fixed number of writes is predictable, and the next call overwrites the surplus.
    """

    def store_positions(target_address, indexes, offset):
        vector_type = ir.VectorType(first_position.type, indexes.type.count)
        first = builder.insert_element(vector_type(None), first_position, first_position.type(0))
        offsets = builder.add(builder.shuffle_vector(first, first, vector_type(None)), vector_type(offset))
        store_value(builder, target_address, builder.add(builder.zext(indexes, vector_type), offsets))

    if _has_compression():
        indexes = _compress_vector(builder, _FOLD_CHUNK(list(range(FOLD_SIZE))), mask)
        halves = [shuffle_vectors(builder, indexes, indexes, range(start, start + 32)) for start in (0, 32)]
        store_positions(address, halves[0], 0)
        with builder.if_then(builder.icmp_unsigned(">", builder.ctpop(mask), mask.type(32)), likely=False):
            store_positions(builder.add(address, address.type(4 * 32)), halves[1], 0)
        return
    for offset in range(0, FOLD_SIZE, 8):
        byte, indexes = _load_bit_positions(builder, mask, offset)
        store_positions(address, indexes, offset)
        address = builder.add(address, builder.mul(builder.ctpop(byte), byte.type(4)))


def _get_bit_position_table(module):
    """Entry `byte` has 8 bytes, which start with the index of each of its set bits."""
    table = b"".join(bytes(bit for bit in range(8) if byte >> bit & 1).ljust(8, b"\0") for byte in range(256))
    return module.globals.get("bit_positions") or cgutils.global_constant(
        module, "bit_positions", cgutils.make_bytearray(table)
    )
