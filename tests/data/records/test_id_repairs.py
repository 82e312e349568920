"""A stored damaged id is attributed to the ids that it may stand for, and to no other."""

import pytest

from expunge.data.records.id_repairs import list_intended_ids, toggle_sign

SPELLINGS_OF_2201 = [
    *("2201.0", "2201.000", "2201." + "0" * 14, "2201,00", "2,201", "2.201", "2,201.00", "2.201,00", "2'201", "2 201"),
    *("2201 ", "\xa02201\r\n", "\ufeff2201", "22\u200b01", '="2201"', '"2201"', "'2201", "b'2201'", "“2201”"),
    *("Decimal('2201.0')", '["2201"]', '{"id": 2201}', '"2,201.0" ', "2\u202f201"),
]


@pytest.mark.parametrize("text", SPELLINGS_OF_2201)
def test_each_kind_of_damage_is_undone(text):
    assert list_intended_ids(text, "string") == {"2201"}


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("1.000", {"1", "1000"}),
        ("1.000.000", {"1000000"}),
        ("-5.0", {"-5"}),
        ("'@ann:chat.example", {"@ann:chat.example"}),
        ("mailto:Ann@example.org", {"ann@example.org"}),
        ("CORP\\\\ann", {"CORP\\ann"}),
        ("Ann\xa0Lee", {"Ann Lee"}),
        ("1.29403E+18", set()),
        ("NULL", set()),
        ('"' * 1024, set()),
    ],
)
def test_intended_ids_are_canonical_and_complete(text, expected):
    assert list_intended_ids(text, "auto") == expected


def test_only_a_phone_number_has_another_sign():
    texts = ["+15035550143", "15035550143", "+123456", "0123456789", "1" * 16, "u15035550143"]
    assert list(map(toggle_sign, texts)) == ["15035550143", "+15035550143", None, None, None, None]
