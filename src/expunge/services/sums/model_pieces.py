"""A model that few others change with travels in pieces, each through a tree of its own (`reducer/model_relay.py`)."""

from expunge.formats import ObjectReference

# A quarter of the nodes are inner nodes of a tree. With as many pieces as children, each sends the model's size once.
FAN_OUT = 4
MIN_PIECE_BYTES = 16 * 1024
MAX_PIECE_BYTES = 1024**2


def count_pieces(reference: ObjectReference) -> int:
    if reference.size < FAN_OUT * MIN_PIECE_BYTES:
        return 1
    return max(-(-reference.size // MAX_PIECE_BYTES), FAN_OUT)


def get_piece_range(reference: ObjectReference, index: int) -> slice:
    count = count_pieces(reference)
    return slice(reference.size * index // count, reference.size * (index + 1) // count)


def list_ancestors(reference: ObjectReference, piece_index: int, node_index: int, node_count: int) -> list[int]:
    """Return the indexes of the nodes above `node_index` in the tree of a piece, from its parent to the root.

    The trees of consecutive pieces are rotated against each other, so that their inner nodes differ.
    """
    root_index = int.from_bytes(reference.digest[:4]) + piece_index * node_count // FAN_OUT
    position, ancestors = (node_index - root_index) % node_count, []
    while position:
        position = (position - 1) // FAN_OUT
        ancestors.append((root_index + position) % node_count)
    return ancestors
