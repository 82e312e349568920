"""A store asks its supervisor before each upload. See `cluster/bucket_confirmation.py`."""

from expunge.config import ProcessSettings
from expunge.errors import InvalidInputError, UnavailableError
from expunge.protocol import Request
from expunge.transport.rpc import RpcPool

# A first confirmation takes several requests to the bucket.
CONFIRMATION_TIMEOUT_SECONDS = 30


class ConfirmBucket(Request[None], frozen=True):
    """A supervisor answers this if its node may upload."""


async def check_upload_bucket(settings: ProcessSettings, pool: RpcPool) -> None:
    """Raise UnavailableError unless this node's bucket is the cluster's."""
    if settings.is_restoring or settings.is_local_cluster:
        return
    node = settings.node
    try:
        await pool.call(node.host, node.get_port("supervisor"), ConfirmBucket(), CONFIRMATION_TIMEOUT_SECONDS)
    except InvalidInputError as error:  # The supervisor stops this node, and the caller tries another store.
        raise UnavailableError(str(error)) from error
