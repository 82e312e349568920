"""A command that trains a plug-in gives its numerical libraries one thread, as the cluster's trainers do."""

import os
import subprocess
import sys

import pytest

# The libraries read the variable once, when NumPy is imported.
SCRIPT = """
import os, sys
from expunge.__main__ import main

def report_thread_count(event, arguments):
    if event == "import" and arguments[0] == "numpy":
        print(os.environ["OPENBLAS_NUM_THREADS"], flush=True)
        os._exit(0)

sys.addaudithook(report_thread_count)
try:
    main()
finally:
    import numpy
"""


@pytest.mark.parametrize("arguments", [["audit", "--records", "records.parquet"], ["check-model"]])
def test_numpy_is_imported_with_one_thread(tmp_path, arguments):
    environment = os.environ | {"OPENBLAS_NUM_THREADS": "4"}
    command = [sys.executable, "-c", SCRIPT, *arguments]
    assert subprocess.check_output(command, cwd=tmp_path, env=environment, text=True) == "1\n"
