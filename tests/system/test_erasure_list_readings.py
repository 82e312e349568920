"""On a running cluster, a request that has another reading erases nobody."""

import os
import pty
import subprocess

import pytest

from expunge.api import MAX_ERASURE_IDS
from expunge.cli.main import run_command
from expunge.cluster.temporary import EXPUNGE_COMMAND
from tests.support.system import WAIT_SECONDS, create_config

USER_IDS = ["2", "501", "502", "2811", "2907", "3054"]
REFUSED_LISTS = [
    ("0,1\n2811,501\n2907,502\n", ["--user-id-column", "1"], "both a position and the heading"),
    ("user_id,ticket\n2811,501\nticket,user_id\n502,2907\n", [], "line 3 looks like a heading"),
    ("name,user_id\nAnn,7\nBob,2811\nNumber of requests,2\n", [], "line 4 could be a count"),
    ("Erasure requests\n2811 urgent\nuser_id\n2907\n", [], "line 2 was skipped"),
    ("2811 gdpr\n2907 gdpr\n", ["--delimiter", " ", "--user-id-column", "1"], "add --no-header"),
]


@pytest.mark.parametrize("id_type", ["auto", "integer"])
def test_only_the_users_of_an_unambiguous_list_are_erased(start_cluster, tmp_path, capsys, id_type):
    config = create_config().replace("[ensemble]\n", f'[ensemble]\nuser_id_type = "{id_type}"\n')
    cluster, path = start_cluster(config, node_count=1), tmp_path / "requests.csv"

    def erase_list(text, flags):
        path.write_text(text)
        return run_command(["erase", "--file", str(path), "--data-directory", str(cluster.data_directory), *flags])

    long_list = "\n".join(["user_id", *map(str, range(10**7, 10**7 + 1 + MAX_ERASURE_IDS)), "2811/gdpr"])
    with cluster.create_client() as client:
        client.ingest({"user_id": user_id, "text": "hello", "label": 0} for user_id in USER_IDS)
        for text, flags, expected_message in [*REFUSED_LISTS, (long_list, [], f"line {MAX_ERASURE_IDS + 3}")]:
            assert erase_list(text, flags) == 1
            assert expected_message in capsys.readouterr().err
        assert erase_list("Requests of week 2\n\nticket,user_id\n501,2811\n,\n502,2907\n", ["--count", "2"]) == 0
        assert client.preview_erasure(USER_IDS).matched_records == [1, 1, 1, 0, 0, 1]


@pytest.mark.parametrize("wait", ["acknowledged", "retrained"])
def test_erasure_without_a_match_is_recorded_and_has_its_own_exit_status(start_cluster, capsys, wait):
    cluster = start_cluster(create_config(), node_count=1)

    def erase(*arguments):
        return run_command(["erase", *arguments, "--wait", wait, "--data-directory", str(cluster.data_directory)])

    with cluster.create_client() as client:
        client.ingest({"user_id": user_id, "text": "hello", "label": 0} for user_id in USER_IDS)
        assert erase("7", "8") == erase("9", "--record-id", "m1") == 3
        assert capsys.readouterr().out.count("NO MATCH") == 2
        assert client.ingest([{"user_id": "7", "text": "hello", "label": 0}]).suppressed == 1
        assert erase("10", "2811") == erase("11", "2811") == erase("2811", "--record-id", "m1") == 0
        assert "NO MATCH" not in capsys.readouterr().out


def test_terminal_confirms_an_ambiguous_list_from_a_pipe(start_cluster):
    cluster = start_cluster(create_config(), node_count=1)

    def erase(answer, *flags):
        arguments = [*EXPUNGE_COMMAND, "erase", *flags, "--data-directory", cluster.data_directory]
        controller, terminal = pty.openpty()
        with os.fdopen(controller, "wb", buffering=0) as keyboard, os.fdopen(terminal) as stdin:
            keyboard.write(answer)
            command = ["bash", "-c", r'"$@" --file <(printf "501\n502\n2\n")', "bash", *arguments]
            return subprocess.run(command, stdin=stdin, capture_output=True, text=True, timeout=WAIT_SECONDS)

    with cluster.create_client() as client:
        client.ingest({"user_id": user_id, "text": "hello", "label": 0} for user_id in USER_IDS)
        for result in (erase(b"n\n"), erase(b"y\n", "--yes")):
            assert (result.returncode, "line 3 could be a count" in result.stderr) == (1, True)
        assert client.preview_erasure(USER_IDS).matched_records == [1] * 6
        assert erase(b"y\n").returncode == 0
        assert client.preview_erasure(USER_IDS).matched_records == [0, 0, 0, 1, 1, 1]
