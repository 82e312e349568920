"""A restore reads the ledger of every disk that it scans, so a rehearsal's disk must not be among them."""

import pytest

from expunge.cluster.backup.restore_archives import RestoreArchives
from expunge.cluster.deployment import resolve_local_deployment
from expunge.errors import InvalidInputError
from expunge.recovery.evidence import LedgerContents
from expunge.storage.archive.ledger_archive import ArchiveRecord


def test_disk_outside_the_quorum_is_refused_only_if_its_ledger_is_that_of_another_cluster(tmp_path):
    settings = resolve_local_deployment(tmp_path).list_processes()[0]

    def check_disk(cluster_id):
        nodes, disk = (
            LedgerContents(commit_number=1, archive_record=ArchiveRecord("archive", cluster_id=name))
            for name in (settings.cluster_id, cluster_id)
        )
        RestoreArchives(settings, None, nodes, None, [disk]).check_cluster_ids(has_objects=True)

    check_disk(settings.cluster_id)
    with pytest.raises(InvalidInputError, match='a disk belongs to the cluster "rehearsal"'):
        check_disk("rehearsal")
