"""A declared id type or pattern gives one result at every entry point, and `verbatim_ids` stores no other id."""

import pytest

from expunge.api import ErasureBody
from expunge.config import Config, EnsembleConfig
from expunge.errors import InvalidInputError
from expunge.services.gateway.erasure_requests import list_canonical_ids, normalize_targets
from tests.support.record_inputs import ENTRY_POINTS, decode_records

PHONE = EnsembleConfig(user_id_type="phone")
EMAIL = EnsembleConfig(user_id_type="email")
PATTERN = EnsembleConfig(user_id_type="auto", user_id_pattern=r"u\d{4}|\w+@example\.org")
VALID_IDS = [
    *((PHONE, text, "+15035550143") for text in ("+15035550143", " +1 (503) 555-0143", "tel:+1-503-555-0143")),
    (EMAIL, " Ann.Ng@Example.ORG", "ann.ng@example.org"),
    (EMAIL, "Zoe\u0308@example.org", "zoë@example.org"),
    (PATTERN, "u0042", "u0042"),
    (PATTERN, "Ann@Example.org", "ann@example.org"),
]
INVALID_IDS = [
    *((PHONE, text, "type phone") for text in ("15035550143", "0015035550143", "+15035550143.0", "+1503", "NULL")),
    *((PHONE, text, "type phone") for text in ("+44 (0)20 7946 0958", "'+15035550143", "+15035550143 +15035550177")),
    *((EMAIL, text, "type email") for text in ("ann", "ann@host", "Ann <ann@example.org>", "mailto:ann@example.org")),
    (EMAIL, "ann@example.org;bo@example.org", "type email"),
    *((PATTERN, text, "user_id_pattern") for text in ("u42", "U0042", "u00421", "u٠٠٤٢", "ann@example.com")),
]


def convert_id(entry_point, ensemble, text, directory, verbatim_ids=False):
    if entry_point == "erasure":
        return normalize_targets(ErasureBody((text,), verbatim_ids=verbatim_ids), ensemble, 0).user_ids[0]
    records = [{"user_id": text, "record_id": "m1", "text": "hello", "label": 0}]
    return decode_records(entry_point, records, directory, verbatim_ids, ensemble)["user_id"][0].as_py()


@pytest.mark.parametrize("entry_point", [*ENTRY_POINTS, "erasure"])
def test_valid_id_gets_its_canonical_spelling(entry_point, tmp_path):
    for ensemble, text, expected in VALID_IDS:
        assert convert_id(entry_point, ensemble, text, tmp_path) == expected
        assert list_canonical_ids([text], ensemble, is_verbatim=False) == [expected]


@pytest.mark.parametrize("entry_point", [*ENTRY_POINTS, "erasure"])
def test_invalid_id_is_refused(entry_point, tmp_path):
    for ensemble, text, reason in INVALID_IDS:
        assert list_canonical_ids([text], ensemble, is_verbatim=False) == [None]
        for verbatim_ids in (False,) if entry_point == "erasure" else (False, True):
            with pytest.raises(InvalidInputError, match=reason):
                convert_id(entry_point, ensemble, text, tmp_path, verbatim_ids)


def test_address_with_an_invisible_character_is_damaged(tmp_path):
    with pytest.raises(InvalidInputError, match="invisible character"):
        convert_id("json", EMAIL, "an\u200bn@example.org", tmp_path)


def test_user_who_precedes_the_pattern_can_be_erased(tmp_path):
    assert convert_id("erasure", PATTERN, "u42", tmp_path, verbatim_ids=True) == "u42"


def test_pattern_is_no_part_of_the_specification():
    assert Config(PATTERN).get_specification() == Config(EnsembleConfig(user_id_type="auto")).get_specification()
