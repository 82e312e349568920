"""The version of each stored format, and of the protocol between processes.

A reader accepts every version from `oldest_version` through `version`. A field that is appended to a struct with a
default needs no new version, provided that a reader which ignores it still behaves correctly. `migrations/` has
the readers of old versions.
"""

import functools
from dataclasses import dataclass

from expunge.errors import ExpungeError, InvariantError


@dataclass(frozen=True, slots=True)
class Format:
    version: int
    oldest_version: int = 1

    def check_version(
        self, format_version: object, source: object, error_type: type[ExpungeError] = InvariantError
    ) -> None:
        """Raise `error_type` unless this build reads `format_version`. The message names `source`."""
        if format_version not in range(self.oldest_version, self.version + 1):
            raise error_type(
                f"{source} has {format_version=}, and this release reads {self.oldest_version} through {self.version}"
            )


@functools.cache
def get_release() -> str:
    from importlib.metadata import version

    return version("expunge")


# A process talks only to those of the same version, so a change of this one would rule out a rolling upgrade.
PROTOCOL_VERSION = 8
# The highest `Catalog.cluster_version` that this build supports. A release raises it for a message or a format that
# the previous release must not see, and uses those only from that version on (docs/internals/upgrades.md).
# Version 1 is that of 0.8.0, and version 2 that of 0.9.0.
MAX_CLUSTER_VERSION = 2

# The leader's state in the metadata store. Version 4 has checksums of the log, and compresses large voter pages.
# Version 5 has checksums of the served version, and records open ingests and unread disks.
# Version 6 records the times and cutoffs that the ledger archive has yet to store, and each shard's last reset.
# Version 7 has the pins of plug-ins and the cluster version in the catalog, and the owners of each shard.
# It also compresses large entries of the log.
CONTROL_STATE_FORMAT = Format(7)

# Objects, which any node may read.
# Batch version 3 has named labels, and is written only for records that need them.
BATCH_FORMAT = Format(3)
# Version 1 is a Parquet file. Version 2 has rows that a purge can clear.
SEGMENT_FORMAT = Format(2)
# Version 3 has checksums of segments and of checkpoint blocks.
MANIFEST_FORMAT = Format(3)

# An erasure's caller and reference are appended fields. Receipts have their versions in `privacy/bodies.py`.
# Version 2 packs long lists of users, and is written only for entries that have a long list.
LEDGER_ENTRY_FORMAT = Format(2)
# Version 2 is compressed, and is written only for large records of erasures.
LEDGER_ARCHIVE_FORMAT = Format(2)

# Files that only their own node reads.
# An overlay lists the ranges in which a segment differs from an older file.
OVERLAY_FORMAT = Format(1)
LEDGER_DATABASE_FORMAT = Format(2)
TOMBSTONE_RUN_FORMAT = Format(2, oldest_version=2)
# Version 3 has the cluster's id, location and bucket prefix.
CLUSTER_FILE_FORMAT = Format(3)
START_COUNTERS_FORMAT = Format(1)
# Version 3 has the incarnation.
QUORUM_FILE_FORMAT = Format(3)

# The summary of a backup, and the archive files beside it.
# Version 2 belongs to a cluster id, by which a restore finds the ledger archive with the later erasures.
BACKUP_FORMAT = Format(2)
BACKUP_ARCHIVE_FORMAT = Format(1)
# The summary of a backup in a bucket, and the pieces beside it.
BUCKET_BACKUP_FORMAT = Format(1)
