"""Builds a new object from this node's copies of older ones."""

from expunge.errors import NotFoundError
from expunge.formats import ObjectReference
from expunge.storage.objects.files import get_object_path
from expunge.storage.objects.interface import compute_digest
from expunge.storage.objects.overlays import read_object_range
from expunge.storage.objects.protocol import ObjectPatch


def apply_patch(objects_directory: str, reference: ObjectReference, patch: ObjectPatch) -> bytes:
    """Return the verified object, or raise NotFoundError if a base is missing or damaged here."""
    bases = []
    for key in patch.base_keys:
        try:
            bases.append(read_object_range(get_object_path(objects_directory, key)))
        except OSError as error:
            raise NotFoundError(f"cannot read {key}, a base of {reference.key}") from error
    base, literals = bases[0] if len(bases) == 1 else memoryview(b"".join(bases)), memoryview(patch.literals)
    parts, end = [], 0
    for offset, base_offset, size in patch.copies:
        parts += [literals[: offset - end], base[base_offset : base_offset + size]]
        literals, end = literals[offset - end :], offset + size
    data = b"".join([*parts, literals])
    if compute_digest(data) != reference.digest:
        raise NotFoundError(f"a base of {reference.key} is damaged")
    return data
