"""The part of a bucket that holds one cluster's objects, and the claim on it.

A store deletes every object under its prefix that its own cluster does not reference, so no two clusters may share one:

    PREFIX/FINGERPRINT_CLUSTER_ID/    the objects; `migrations/old_prefixes.py` has the names of earlier releases
    PREFIX/FINGERPRINT-claims/NAME    the Claim of the highest incarnation that has used the prefix NAME, as JSON

The ledger archive decides which incarnation may lead. The claim here stops a cluster that has another archive.
"""

import msgspec
import obstore
from msgspec.structs import replace

from expunge.config import S3Config, Secrets
from expunge.data.tombstones.keys import compute_key_fingerprint
from expunge.errors import NotFoundError, UnavailableError
from expunge.identity.claims import Claim, judge_claim
from expunge.storage.bucket.s3_client import translate_errors, watch_store


def format_key_fingerprint(secrets: Secrets) -> str:
    """Return FINGERPRINT, with which the name of each directory of the clusters with `secrets` starts."""
    return compute_key_fingerprint(bytes.fromhex(secrets.tombstone_key)).hex()


def format_prefix_name(secrets: Secrets, cluster_id: str) -> str:
    return f"{format_key_fingerprint(secrets)}_{cluster_id}"


class PrefixClaim:
    """Every method raises UnavailableError if the bucket does not answer."""

    def __init__(self, config: S3Config, secrets: Secrets, prefix_name: str) -> None:
        self._get_store = watch_store(config, f"{format_key_fingerprint(secrets)}-claims")
        self._prefix_name = prefix_name

    async def read_claim(self) -> Claim | None:
        try:
            with translate_errors():
                data = await (await obstore.get_async(self._get_store(), self._prefix_name)).bytes_async()
            return msgspec.json.decode(data, type=Claim)
        except NotFoundError:
            return None
        except msgspec.DecodeError as error:
            raise UnavailableError(
                f"S3: delete the damaged {self._get_store().prefix}/{self._prefix_name}: {error}"
            ) from None

    async def claim_prefix(self, local: Claim) -> None:
        """Record `local` if it is the highest, or raise UnavailableError if the prefix is another cluster's."""
        stored = await self.read_claim()
        if stored and stored.incarnation == local.incarnation and local.incarnation.number:
            stored = replace(stored, location=local.location)  # Only the archive follows the changes of the quorum.
        if stored and not judge_claim(local, stored).permits_writes:
            raise UnavailableError(
                f"S3: the prefix {self._prefix_name} belongs to incarnation {stored.incarnation.number} of the cluster"
                f' "{stored.cluster_id}" at {stored.location.describe_members()}. A separate cluster needs its own'
                " [cluster] id. To take that one's place, run `expunge restore --replace`"
            )
        if stored is None or local.incarnation > stored.incarnation:
            with translate_errors():
                await obstore.put_async(self._get_store(), self._prefix_name, msgspec.json.encode(local))
