"""The calls that copy a base. Each store answers them. `storage/base_files.py` defines the parts."""

from expunge.config import NodeConfig
from expunge.formats import Message
from expunge.protocol import Request
from expunge.storage.base_files import BaseDigest
from expunge.transport.rpc import BulkRead, BulkRequest


class BaseList(Message, frozen=True):
    digests: list[BaseDigest]
    nodes: list[NodeConfig]


class ListBases(Request[BaseList], frozen=True):
    """Return the bases of the ensembles that the store knows. A worker may send this."""


class ReadBasePart(BulkRead[memoryview], frozen=True):
    """Raises NotFoundError if the store lacks the base. A worker may send this."""

    digest: BaseDigest
    number: int


class StoreBase(BulkRequest[None], frozen=True):
    """Return once the base is on the store's disk, and with `s3` in the bucket."""

    digest: BaseDigest


class WriteBasePart(BulkRequest[None], frozen=True):
    """Only a restoring store answers. The parts arrive in order, and part 0 starts again."""

    digest: BaseDigest
    number: int
    data: memoryview
