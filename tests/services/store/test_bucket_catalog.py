"""The copy of the catalog in a bucket."""

from expunge.catalog import Catalog, EnsembleDefinition
from expunge.cluster.backup.surviving_disks import SurvivingDisks
from expunge.cluster.credentials import generate_secrets
from expunge.config import BucketPrefix, Config
from expunge.services.store.catalog_copy import CatalogWriter
from expunge.storage.bucket import Bucket


async def test_late_put_of_an_earlier_catalog_does_not_hide_the_latest_from_a_restore(mock_s3, tmp_path):
    bucket = Bucket(mock_s3.config, generate_secrets(), BucketPrefix("cluster", ("test",)))
    specification = Config().get_specification()
    for revision in (2, 1):
        catalog = Catalog(revision, revision, revision, (EnsembleDefinition(revision, "only", specification),))
        await CatalogWriter(str(tmp_path), bucket).save_catalog(catalog)
    disks = SurvivingDisks(None, {}, bucket)
    await disks.scan_objects()
    assert max(catalog.revision for catalog in disks.create_inventory().catalogs) == 2
