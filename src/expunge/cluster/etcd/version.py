"""The version of the `etcd` program, and what depends on it."""

import os
import re
import shutil
import subprocess
from collections.abc import Collection
from typing import NamedTuple

from expunge.errors import InvalidInputError


class EtcdVersion(NamedTuple):
    major: int
    minor: int

    def __str__(self) -> str:
        return f"{self.major}.{self.minor}"


# The first version with learners.
MIN_ETCD_VERSION = EtcdVersion(3, 4)


def parse_etcd_version(text: str) -> EtcdVersion:
    if not (match := re.search(r"(\d+)\.(\d+)\.\d+", text)):
        raise InvalidInputError(f"etcd reports no version: {text[:200]!r}")
    return EtcdVersion(int(match[1]), int(match[2]))


def read_etcd_version() -> EtcdVersion:
    """Return the version of the `etcd` on PATH, or raise InvalidInputError if Expunge cannot run it."""
    if shutil.which("etcd") is None:
        raise InvalidInputError(
            "`etcd` is not on PATH: install it (Debian: etcd-server; Homebrew: etcd), "
            "or use --metadata sqlite or [cluster] etcd_endpoints"
        )
    result = subprocess.run(["etcd", "--version"], capture_output=True, text=True, env=create_etcd_environment())
    version = parse_etcd_version(result.stdout)
    if version < MIN_ETCD_VERSION or version.major != MIN_ETCD_VERSION.major:
        raise InvalidInputError(f"the `etcd` on PATH has version {version}: install {MIN_ETCD_VERSION} or a later 3.x")
    return version


def create_etcd_environment() -> dict[str, str]:
    """Settings of the caller's own etcd must not leak in, and members must not call each other through a proxy."""
    return {
        name: value
        for name, value in os.environ.items()
        if not name.startswith("ETCD_") and not name.upper().endswith("_PROXY")
    }


def check_joining_version(version: EtcdVersion, peer_versions: Collection[EtcdVersion]) -> None:
    """Raise InvalidInputError unless a new member with `version` can join members with `peer_versions`.

    A cluster raises its version to that of its oldest member, and then refuses older ones. etcd supports members that
    are one minor version ahead of the cluster.
    """
    cluster_version = min(peer_versions)
    if not cluster_version <= version <= cluster_version._replace(minor=cluster_version.minor + 1):
        raise InvalidInputError(
            f"etcd {version} cannot join members that run etcd {cluster_version}: install {cluster_version} here"
        )


def list_version_flags(version: EtcdVersion) -> dict[str, object]:
    """Return the flags that etcd 3.6 renamed or deprecated, and that later versions may refuse."""
    # Peers are authenticated by their certificates alone, not by their source addresses too.
    if version >= EtcdVersion(3, 6):
        return {"peer-skip-client-san-verification": "true"}
    # Every read adds a Raft entry, and etcd keeps the entries since its last snapshot in memory. 3.6 has this default.
    return {"experimental-peer-skip-client-san-verification": "true", "snapshot-count": 10_000, "max-snapshots": 2}
