"""The catalogs of two histories in one bucket."""

from unittest.mock import AsyncMock

from msgspec.structs import replace

from expunge.catalog import create_default_catalog
from expunge.config import Config
from expunge.services.store.catalog_copy import CatalogWriter, read_bucket_catalogs


async def test_catalog_does_not_replace_the_same_revision_of_a_lost_history(tmp_path):
    objects, bucket = {}, AsyncMock()
    bucket.write.side_effect = lambda key, data, **_: objects.update({key: data})
    bucket.read.side_effect = lambda key, *_: objects[key]
    founding = create_default_catalog(Config().get_specification())
    catalogs = [replace(founding, revision=5, last_id=last_id) for last_id in (100, 200)]
    for catalog in catalogs:
        await CatalogWriter(str(tmp_path), bucket).save_catalog(catalog)
    assert await read_bucket_catalogs(bucket, list(objects)) == catalogs
