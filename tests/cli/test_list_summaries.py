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


@pytest.mark.parametrize(
    "lines", [["No,name,user_id", "1,2,3", "1,Ann Lee,1511", "2,Bob Kim,2817"], ["No,user_id", "1,2", "1,15", "2,28"]]
)
@pytest.mark.parametrize("template", ["{}", "{},", ",{}"])
def test_row_of_column_numbers_is_refused(erase_list, lines, template):  # noqa: F811
    assert erase_list(map(template.format, lines), ["2", "3"]) == set()


def test_first_request_may_have_the_number_of_its_column(erase_list):  # noqa: F811
    assert erase_list(["No,user_id", "1,2", "2,28", "3,17"], ["2"]) == {"2", "28", "17"}


def test_erased_heading_confirms_only_a_repeated_list(erase_list):  # noqa: F811
    lines, erased_ids = [*LINES, "Month,Count", "2026-01,7"], {*USER_IDS, "Count", "7"}
    assert erase_list(lines, [], verbatim_ids=True) == erased_ids
    assert erase_list([*lines, "2026-02,4"], ["4"]) == erased_ids
    assert erase_list([lines[0], "2026-01-09,1001", *lines[1:]], []) == {"1001", *erased_ids}
