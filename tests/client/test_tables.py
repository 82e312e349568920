"""The SDK refuses a table where it takes a list, because iteration yields a data frame's column labels."""

import numpy as np
import pyarrow as pa
import pytest

from expunge.errors import InvalidInputError

SERVER_COUNT = 1


class DataFrame:
    """Has the iteration protocol of pandas.DataFrame."""

    def __init__(self, *columns):
        self.columns = columns

    def __iter__(self):
        return iter(self.columns)


@pytest.mark.parametrize("method_name", ["erase", "preview_erasure", "get_user_receipts", "predict", "ingest"])
@pytest.mark.parametrize("table", [DataFrame(0), DataFrame("id"), np.array([[3], [5]]), pa.table({"id": [3, 5]})])
async def test_table_is_refused_before_any_request(client, cluster, method_name, table):
    with pytest.raises(InvalidInputError, match="not a table"):
        await getattr(client, method_name)(table)
    assert cluster.gateways[0].requests == cluster.predictors[0].requests == []


async def test_iterable_with_a_columns_method_is_accepted(client):
    class MappingResult(list):
        def columns(self):
            """SQLAlchemy's results have this method."""

    assert (await client.ingest(MappingResult([{"user_id": "u1", "text": "hi", "label": 0}]))).accepted == 1


async def test_arrow_buffer_is_sent_as_its_bytes(client, cluster):
    await client.ingest_arrow(pa.py_buffer(b"arrow"))
    assert [request.body for request in cluster.list_requests("/v1/records")] == [b"arrow"]


async def test_column_of_ids_and_matrix_of_features_are_accepted(client, cluster):
    matrix = np.array([[3, 4], [5, 6]])
    await client.erase(matrix[:, 0])
    await client.predict(features=matrix)
    assert cluster.list_requests("/v1/erasures")[0].decode_body()["user_ids"] == ["3", "5"]
    assert cluster.list_requests("/v1/predict")[0].decode_body()["features"] == [[3, 4], [5, 6]]
    with pytest.raises(InvalidInputError, match="not a table"):
        await client.predict(features=DataFrame(0, 1))
