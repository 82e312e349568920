"""Clusters in the state of an earlier release, which stored ids without checking them."""

import asyncio

from expunge.storage.metadata.sqlite_metadata import SqliteMetadataStore
from tests.support.system import create_config


def create_unchecked_config(user_id_type="string", extra=""):
    settings = f'[ensemble]\nhas_checked_ids = false\nuser_id_type = "{user_id_type}"\n'
    return create_config(extra=extra).replace("[ensemble]\n", settings)


def delete_id_scan(cluster):
    """Stop `cluster`, and delete what no earlier release wrote. Its next start is like the first after an upgrade."""

    async def delete_keys():
        store = SqliteMetadataStore(cluster.data_directory / "metadata" / "metadata.sqlite3")
        assert await store.compare_and_write({}, {}, [("id-scan/", "id-scan0")])
        await store.close()

    cluster.stop()
    asyncio.run(delete_keys())


def store_unchecked_users(cluster, *user_ids):
    """Give each of `user_ids` one record, and restart `cluster` as after an upgrade."""
    with cluster.create_client() as client:
        records = ({"user_id": user_id, "text": f"text {index}", "label": 0} for index, user_id in enumerate(user_ids))
        client.ingest(records, verbatim_ids=True)
    delete_id_scan(cluster)
    cluster.start()
