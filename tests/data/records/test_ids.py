"""Every entry point refuses the same damaged ids, and gives the others the same spelling."""

import json

import pyarrow as pa
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from expunge.api import ErasureBody
from expunge.config import EnsembleConfig
from expunge.data.records.arrow_records import VERBATIM_METADATA, decode_arrow_records, encode_arrow_records
from expunge.data.records.id_columns import MIN_VECTORIZED_ROW_COUNT, normalize_id_column
from expunge.data.records.ids import normalize_id
from expunge.data.records.json_records import decode_json_records
from expunge.errors import InvalidInputError
from expunge.files.readers import RecordMapping, read_records
from expunge.services.gateway.erasure_requests import normalize_targets

ENSEMBLE = EnsembleConfig(user_id_type="auto")
UUID = "7c9e6679-7425-40de-944b-e07fc1f90ae7"
DAMAGED_IDS = [
    *("81.0", "-81,00", "8.12345E+17", "8E+17", "8,123,456", "8 123", "3-Mar", "#N/A", "\\N", "DOMAIN\\\\sam"),
    *('="81"', '"81"', "'81", "b'81'", '{"id":81}', "ObjectId(81)", "mailto:sam@example.org", "Zo\ufffd"),
    *("81 ", "\xa081", "81\n", "8\u200b1", "\u202a81\u202c", "81\u200d", "8\xad1", "\ufeff81", "é\u200d"),
]
INTACT_IDS = [
    *("007", "7", "NA", "null", "1e3", "1.5", "aB", "Ab", "Zoë Ng", "O'Neil", "DOMAIN\\sam", "192.168.100.200"),
    *("@Sam", "Sam@host", "https://example.org/@Sam.Ng", "=A1", "Bob-42", UUID.replace("-", "").upper()),
    *("علی\u200cرضا", "👩\u200d❤\ufe0f\u200d👩", "山田\u3000花子"),
]
RESPELLED_IDS = {
    "Sam.Ng@Example.ORG": "sam.ng@example.org",
    "Юля@example.org": "юля@example.org",
    "Zoe\u0308": "Zoë",
    UUID.upper(): UUID,
    f"{{{UUID}}}": UUID,
    f"urn:uuid:{UUID}": UUID,
}


@pytest.fixture(params=["json", "arrow", "file", "erasure"])
def convert_ids(request, tmp_path):
    """Return a function that passes ids through one entry point."""

    def convert_ids(user_ids, verbatim_ids=False):
        records = [{"user_id": user_id, "text": "hello", "label": 0} for user_id in user_ids]
        if request.param == "erasure":
            return normalize_targets(ErasureBody(tuple(user_ids), verbatim_ids=verbatim_ids), ENSEMBLE, 0).user_ids
        if request.param == "json":
            body = json.dumps({"records": records, "verbatim_ids": verbatim_ids})
            table = decode_json_records(body.encode(), ENSEMBLE)
        elif request.param == "arrow":
            table = pa.Table.from_pylist(records, metadata=VERBATIM_METADATA if verbatim_ids else None)
            table = decode_arrow_records(bytes(encode_arrow_records(table)), ENSEMBLE)
        else:
            path = tmp_path / "records.jsonl"
            path.write_text("\n".join(map(json.dumps, records)))
            table = pa.concat_tables(read_records(path, ENSEMBLE, RecordMapping(verbatim_ids=verbatim_ids)))
        return table["user_id"].to_pylist()

    return convert_ids


def test_one_damaged_id_among_intact_ones_is_refused_without_being_quoted(convert_ids):
    for user_id in DAMAGED_IDS:
        with pytest.raises(InvalidInputError, match="verbatim_ids") as error:
            convert_ids(["1", user_id, "2"])
        assert user_id not in str(error.value).rpartition("user_id")[2]


def test_verbatim_ids_accepts_damaged_ids_and_still_normalizes(convert_ids):
    assert convert_ids([*DAMAGED_IDS, *RESPELLED_IDS], verbatim_ids=True) == [*DAMAGED_IDS, *RESPELLED_IDS.values()]


def test_auto_respells_only_addresses_uuids_and_decomposed_characters(convert_ids):
    assert convert_ids([*INTACT_IDS, *RESPELLED_IDS]) == [*INTACT_IDS, *RESPELLED_IDS.values()]


def test_string_type_respells_nothing():
    assert [normalize_id(user_id, "string") for user_id in RESPELLED_IDS] == list(RESPELLED_IDS)


@pytest.mark.parametrize("convert_ids", ["json", "file", "erasure"], indirect=True)
@pytest.mark.parametrize("number", [1234567890123456800, int(1234567890123456789.0), -(2**53)])
def test_json_number_that_a_double_prints_as_is_refused_unless_its_writer_is_exact(convert_ids, number):
    with pytest.raises(InvalidInputError, match="send it as a string"):
        convert_ids([7, number])
    assert convert_ids([str(number)]) == convert_ids([number], verbatim_ids=True) == [str(number)]
    assert convert_ids([number, 2**53 + 1]) == [str(number), "9007199254740993"]


@settings(derandomize=True, deadline=None, database=None, max_examples=300)
@given(
    st.lists(
        st.sampled_from([*DAMAGED_IDS, *INTACT_IDS, *RESPELLED_IDS, *"0.,@{}A\n", "+15035550143", "a@b.co"])
        | st.text(max_size=2),
        max_size=3,
    ),
    st.sampled_from(["auto", "string", "integer", "uuid", "phone", "email"]),
    st.booleans(),
    st.sampled_from([None, r"\+?\d+", r"\S+", ".+", "(?!0).*", r"\w{,3}"]),
)
def test_column_and_single_id_agree_and_normalization_is_idempotent(parts, id_type, is_verbatim, pattern):
    text = "".join(parts)
    column = pa.array([None, text] + [None] * MIN_VECTORIZED_ROW_COUNT, pa.large_string())
    ids, refused_rows = normalize_id_column(column, id_type, is_verbatim=is_verbatim, pattern=pattern)
    try:
        expected = normalize_id(text, id_type, is_verbatim=is_verbatim, pattern=pattern)
    except InvalidInputError as error:
        assert refused_rows[str(error)].tolist() == [1]
    else:
        assert (ids[:2].to_pylist(), refused_rows) == ([None, expected], {})
        assert normalize_id(expected, id_type, is_verbatim=is_verbatim, pattern=pattern) == expected
