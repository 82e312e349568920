"""Which ensemble a restore promotes."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from expunge.cluster.backup.restoration import Restoration
from tests.control.test_restored_ensembles import create_driver


@pytest.mark.parametrize(("lost_shard_count", "promoted_id"), [(0, 1), (1, 0)])
def test_newer_records_do_not_hide_a_lost_shard_of_an_ensemble_that_the_backup_lacks(lost_shard_count, promoted_id):
    catalog = create_driver().machine.shards.catalog
    first, second = catalog.ensembles
    restoration = SimpleNamespace(
        _backup=SimpleNamespace(catalog=replace(catalog, ensembles=(first,))),
        _disks=SimpleNamespace(manifests={index: {"key": None} for index in second.shard_indexes[lost_shard_count:]}),
    )
    copies = [SimpleNamespace(shard_index=item.shard_indexes[0], record_count=100) for item in catalog.ensembles]
    arguments = replace(catalog, promoted_id=1), SimpleNamespace(copies=copies)
    assert Restoration._rebuild_incomplete_ensembles(restoration, *arguments).promoted_id == promoted_id
