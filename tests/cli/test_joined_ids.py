"""`cat` joins two lines if the first file has no final line break."""

from uuid import UUID

import pytest

from tests.cli import test_list_regressions

erase_list = test_list_regressions.erase_list


@pytest.mark.parametrize(
    "user_ids",
    [
        [f"{name}@example.com" for name in ("ann", "bo", "cyril", "dee")],
        [str(UUID(int=0xABC << 116 | index)) for index in range(4)],
    ],
)
def test_joined_ids_are_refused_unless_they_are_one_stored_user(erase_list, user_ids):
    lines = ["user_id", user_ids[0], user_ids[1] + user_ids[2], user_ids[3]]
    assert erase_list(lines, user_ids) == set()
    assert erase_list(lines, lines[1:]) == set(lines[1:])


def test_joined_heading_in_another_case_is_refused(erase_list):
    lines = ["email", "ann@example.com", "bo@example.comEmail", "cy@example.com"]
    assert erase_list(lines, ["ann@example.com", "bo@example.com"], user_id_column="email") == set()
