from types import SimpleNamespace

import pyarrow as pa

from expunge.cli.commands import score


def test_only_delimited_output_escapes_ids_that_are_formulas(monkeypatch):
    formulas, plain_ids = ["=1+1", "@SUM(A1)", "-2+cmd|x!A0", "'a"], ["+15035550143", "@ann", "-5", "007", None]
    ids = formulas + plain_ids
    inputs = pa.table({"line": range(len(ids)), "user_id": ids, "record_id": ids})
    monkeypatch.setattr(score, "list_outputs", lambda prediction: {})
    for is_delimited, expected_ids in ((True, [f"'{text}" for text in formulas] + plain_ids), (False, ids)):
        table = score.create_score_table(inputs, SimpleNamespace(version=1), is_delimited)
        assert table["user_id"].to_pylist() == table["record_id"].to_pylist() == expected_ids
