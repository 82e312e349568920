"""On a running cluster, a request that has another reading erases nobody."""

import pytest

from expunge.api import MAX_ERASURE_IDS
from expunge.cli.main import run_command
from tests.support.system import create_config

USER_IDS = ["2", "501", "502", "2811", "2907", "3054"]
REFUSED_LISTS = [
    ("0,1\n2811,501\n2907,502\n", ["--user-id-column", "1"], "both a position and the heading"),
    ("user_id,ticket\n2811,501\nticket,user_id\n502,2907\n", [], "line 3 looks like a heading"),
    ("name,user_id\nAnn,7\nBob,2811\nNumber of requests,2\n", [], "line 4 looks like a total"),
    ("Erasure requests\n2811 urgent\nuser_id\n2907\n", [], "line 2 is above the header"),
    ("2811 gdpr\n2907 gdpr\n", ["--delimiter", " ", "--user-id-column", "1"], "add --no-header"),
]


@pytest.mark.parametrize("id_type", ["auto", "integer"])
def test_only_the_users_of_an_unambiguous_list_are_erased(start_cluster, tmp_path, capsys, id_type):
    config = create_config().replace("[ensemble]\n", f'[ensemble]\nuser_id_type = "{id_type}"\n')
    cluster, path = start_cluster(config, node_count=1), tmp_path / "requests.csv"

    def erase_list(text, flags):
        path.write_text(text)
        return run_command(["erase", "--file", str(path), "--data-directory", str(cluster.data_directory), *flags])

    long_list = "\n".join(["user_id", *map(str, range(3000, 3001 + MAX_ERASURE_IDS)), "2811/gdpr"])
    with cluster.create_client() as client:
        client.ingest({"user_id": user_id, "text": "hello", "label": 0} for user_id in USER_IDS)
        for text, flags, expected_message in [*REFUSED_LISTS, (long_list, [], f"line {MAX_ERASURE_IDS + 3}")]:
            assert erase_list(text, flags) == 1
            assert expected_message in capsys.readouterr().err
        assert erase_list("Requests of week 2\n\nticket,user_id\n501,2811\n,\n502,2907\n", []) == 0
        assert client.preview_erasure(USER_IDS).matched_records == [1, 1, 1, 0, 0, 1]
