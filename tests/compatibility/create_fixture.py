"""Stores a tiny data directory, backup and receipt of this release: `python -m tests.compatibility.create_fixture`.

Run it once for each released format version, and never replace an existing archive. Its secrets protect nothing.
"""

import json
import tarfile
import tempfile
from pathlib import Path

from expunge.cluster.temporary import TemporaryCluster
from expunge.data.tombstones.packing import MIN_PACKED_ID_COUNT
from tests.support.commands import get_json_output, run_expunge
from tests.support.ensembles import build_ensemble
from tests.support.in_memory_shard import Record, create_record
from tests.support.system import create_config, create_records, get_settled_digests
from tests.support.waiting import WAIT_SECONDS

# Counts the releases that changed any stored format.
FIXTURE_VERSION = 8
TEXTS = ["word1 word2 word3", "word150 word7"]
SUPERSEDED_RECORD = create_record("u1", 1, "r1")
DEFAULT_MODEL_CONFIG = {"ensemble": {"shard_count": 2}, "model": {"name": "subword"}}
LABELS_CONFIG = {
    "ensemble": {"shard_count": 1, "label_names": ["spam", "scam"], "default_label_name": "spam"},
    "model": {"name": "subword", "options": {"index_bits": 16}},
}
REFERENCE = "DSR-2041"
RECEIPT_FILE_NAMES = ["receipt.html", "receipt.json"]


def create_long_records() -> list[Record]:
    """These make each segment larger than 64 KiB, so that a purge clears its rows in place."""
    return [create_record(f"long{index}", 0) | {"text": f"word{index} " * 600} for index in range(128)]


def create_labelled_records() -> list[Record]:
    return [
        create_record(f"labelled{index}", 5) | {"labels": {"scam": index % 2}, "weight": 1 + index % 3}
        for index in range(20)
    ]


def create_fixture(directory: Path) -> None:
    with TemporaryCluster(directory / "data", create_config(), node_count=1) as cluster:
        with cluster.create_client() as client:
            client.ingest(create_records() + create_long_records())
            get_settled_digests(client)
            client.ingest([create_record("late", 5), create_record("undated", None)])
            build_ensemble(client, "second")
            build_ensemble(client, "third", DEFAULT_MODEL_CONFIG)
            build_ensemble(client, "labels", LABELS_CONFIG)
            client.ingest(create_labelled_records())
            client.ingest([SUPERSEDED_RECORD | {"revision": 1, "text": "corrected word7"}])
            erasure = client.erase(["u0"], [{"user_id": "u6", "record_id": "r2"}], wait="purged", reference=REFERENCE)
            # The ledger stores this list packed.
            long_list = client.erase(
                ["long0", *(f"unknown{index}" for index in range(MIN_PACKED_ID_COUNT))], wait="purged"
            )
            expected = {
                "list_id": long_list.id,
                "digests": get_settled_digests(client),
                "scores": client.predict(TEXTS).scores,
            }
            for name in ("second", "third"):
                client.wait_until_settled(WAIT_SECONDS, ensemble=name)
                expected[f"{name}_scores"] = client.predict(TEXTS, ensemble=name).scores
            client.wait_until_settled(WAIT_SECONDS, ensemble="labels")
            expected["scam_scores"] = client.predict(TEXTS, ensemble="labels").outputs["scam"].scores
        connection = ("--data-directory", cluster.data_directory)
        get_json_output("backup", *connection, "--output", directory / "backup")
        (directory / "public-key.pem").write_text(run_expunge("receipt-key", *connection).stdout)
        for file_name in RECEIPT_FILE_NAMES:
            get_json_output("receipt", *connection, "--user-id", "u0", "--output", directory / file_name)
    (directory / "expected.json").write_text(json.dumps(expected | {"erasure_id": erasure.id}))


def exclude_logs(member: tarfile.TarInfo) -> tarfile.TarInfo | None:
    return None if member.name.endswith(("/logs", ".log")) else member


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name:
        create_fixture(Path(name))
        with tarfile.open(Path(__file__).with_name(f"format-{FIXTURE_VERSION}.tar.xz"), "x:xz") as archive:
            archive.add(name, ".", filter=exclude_logs)
