"""The copies of the catalog and of the identity in a bucket."""

from expunge.catalog import Catalog, EnsembleDefinition
from expunge.cluster.backup.surviving_disks import SurvivingDisks
from expunge.config import Config
from expunge.formats import ClusterIdentity
from expunge.services.store.catalog_copy import CatalogWriter
from expunge.services.store.identity_copy import read_bucket_identity, write_bucket_identity
from expunge.storage.bucket.objects import Bucket


async def test_late_put_of_an_earlier_catalog_does_not_hide_the_latest_from_a_restore(mock_s3, tmp_path):
    bucket = Bucket(mock_s3.config, "cluster")
    specification = Config().get_specification()
    for revision in (2, 1):
        catalog = Catalog(revision, revision, revision, (EnsembleDefinition(revision, "only", specification),))
        await CatalogWriter(str(tmp_path), bucket).save_catalog(catalog)
    disks = SurvivingDisks(None, {}, bucket)
    await disks.scan_objects()
    assert max(catalog.revision for catalog in disks.create_inventory().catalogs) == 2


async def test_identity_is_read_back_from_the_bucket(mock_s3):
    identity = ClusterIdentity(Config().get_specification(), "1", b"key")
    bucket = Bucket(mock_s3.config, "cluster")
    assert await read_bucket_identity(bucket) is None
    assert await write_bucket_identity(bucket, identity)
    assert await read_bucket_identity(bucket) == identity
