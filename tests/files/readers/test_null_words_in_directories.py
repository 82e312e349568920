"""A file that has only a word for a missing value is compared with the other files of its input."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from expunge.config import EnsembleConfig
from expunge.errors import InvalidInputError
from expunge.files.readers.files import read_records


@pytest.fixture(params=["column", "partition"])
def read_user_ids(request, tmp_path):
    """Return a function that writes one file for each id, and returns the ids that are read from their directory."""

    def read_user_ids(user_ids):
        for index, user_id in enumerate(user_ids):
            table = pa.table({"user_id": [user_id], "text": ["hi"], "label": [0]})
            if request.param == "partition":
                pq.write_to_dataset(table, tmp_path, partition_cols=["user_id"])
            else:
                pq.write_table(table, tmp_path / f"part-{index}.parquet")
        return set(pa.concat_tables(read_records(tmp_path, EnsembleConfig()))["user_id"].to_pylist())

    return read_user_ids


@pytest.mark.parametrize("user_ids", [["1", "2", "None"], ["None", "u1", "u2"]])
def test_null_word_is_compared_with_the_ids_of_all_files(read_user_ids, user_ids):
    with pytest.raises(InvalidInputError, match="field user_id: the id is a word for a missing value"):
        read_user_ids(user_ids)


@pytest.mark.parametrize("user_ids", [["u1", "nil", "zoe"], ["nil", "nan"]])
def test_null_word_is_accepted_unless_the_other_ids_are_generated(read_user_ids, user_ids):
    assert read_user_ids(user_ids) == set(user_ids)
