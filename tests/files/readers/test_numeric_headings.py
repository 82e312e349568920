"""The numbers in the column flags of one file are all headings or all positions."""

import pyarrow as pa
import pytest

from expunge.config import EnsembleConfig
from expunge.errors import InvalidInputError
from expunge.files.readers import RecordMapping, read_records


@pytest.fixture
def read_features(tmp_path):
    def read_features(headings, feature_columns):
        path = tmp_path / "records.csv"
        path.write_text(f"user_id,{headings},label\nann,10,20,30,1\n")
        tables = read_records(path, EnsembleConfig(feature_count=2), RecordMapping(feature_columns=feature_columns))
        return pa.concat_tables(tables)["features"][0].as_py()

    return read_features


@pytest.mark.parametrize(
    ("headings", "feature_columns"), [("0,1,2", "2,3"), ("0,1,2", "0,1"), ("1,2,3", "1,2"), ("2024,x,y", "2024,3")]
)
def test_only_complete_reading_is_used(read_features, headings, feature_columns):
    assert read_features(headings, feature_columns) == [10, 20]


def test_two_complete_readings_are_refused_until_positions_have_a_leading_zero(read_features):
    with pytest.raises(InvalidInputError, match=r"2 is both a position and the heading of column 3.*as in 02 or 03"):
        read_features("1,2,3", "2,3")
    assert read_features("1,2,3", "02,03") == [10, 20]
    assert read_features("1,2,3", "03,04") == [20, 30]
