import pytest

from expunge.cli.commands.export import run_export
from expunge.errors import InvalidInputError


@pytest.mark.parametrize(("file_name", "user_id"), [("all.csv", None), ("all.JSONL", None), ("user.xlsx", "u1")])
def test_parquet_is_not_written_under_the_extension_of_another_format(tmp_path, monkeypatch, file_name, user_id):
    monkeypatch.chdir(tmp_path)
    with pytest.raises(InvalidInputError, match=r"--output must end in \.parquet"):
        run_export(output=tmp_path / file_name, user_id=user_id)
