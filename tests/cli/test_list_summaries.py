"""The numbers of a second table below a list are no user ids."""

import pytest

from tests.cli.test_list_regressions import erase_list  # noqa: F401

USER_IDS = ["1012", "1033", "1068", "2008", "2017"]
LINES = ["date,user_id", *(f"2026-01-1{index},{user_id}" for index, user_id in enumerate(USER_IDS))]


@pytest.mark.parametrize("heading", [["Month,Count"], [",", ",Summary", "Month,Requests received"], ["date,ticket"]])
@pytest.mark.parametrize("labels", [("2026-01", "2026-02"), ("Jan-26", "Feb-26"), ("Q1", "Q2")])
def test_summary_below_numeric_ids_is_refused(erase_list, heading, labels):  # noqa: F811
    summary = [f"{label},{count}" for label, count in zip(labels, "32", strict=True)]
    assert erase_list([*LINES, *heading, *summary], [*USER_IDS, "2", "3"]) == set()


def test_stored_user_name_among_numeric_ids_is_erased(erase_list):  # noqa: F811
    assert erase_list([*LINES[:3], "2026-01-11,ann", *LINES[3:]], ["ann"]) == {"ann", *USER_IDS}
