"""A second header row names no user to erase, and gives no record another user id."""

import contextlib

from expunge.config import EnsembleConfig
from expunge.errors import InvalidInputError
from expunge.files.readers import RecordMapping, read_blocks
from tests.cli.test_erasure_lists import SEQUENTIAL_IDS


def test_row_of_column_numbers_erases_no_user(memory_client, erase_list):
    requests = ["Ann Lee,1511", "Bob Kim,2817", "Cem Oz,1423", "Dan Wu,2921", "Eva Li,1777"]
    rows = [f"{number},{request},2026-01-05\n" for number, request in enumerate(requests, start=1)]
    with contextlib.suppress(InvalidInputError):
        erase_list("No,Name,user_id,date\n1,2,3,4\n" + "".join(rows), SEQUENTIAL_IDS)
    assert "3" not in memory_client.erased_ids


def test_rows_below_a_reordered_header_keep_their_user_id(tmp_path):
    path = tmp_path / "records.csv"
    path.write_text("user_id,record_id,text,label\nu1,m1,first,0\nrecord_id,user_id,text,label\nm2,u2,second,1\n")
    with contextlib.suppress(InvalidInputError):
        blocks = list(read_blocks(path, EnsembleConfig(), RecordMapping()))
        assert {user_id for block in blocks for user_id in block.records["user_id"].to_pylist()} <= {"u1", "u2"}
