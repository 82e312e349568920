import resource
import subprocess
import sys
from pathlib import Path

import psutil
import pytest

from tests.support.system import create_config

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="needs coredump_filter")


def test_no_process_of_a_cluster_can_dump_its_memory(start_cluster):
    supervisor = psutil.Process(start_cluster(create_config(), node_count=1).supervisor.pid)
    processes = [supervisor, *supervisor.children(recursive=True)]
    expected_limit = 1 if resource.getrlimit(resource.RLIMIT_CORE)[1] else 0
    assert len(processes) > 5
    for process in processes:
        assert int(Path(f"/proc/{process.pid}/coredump_filter").read_text(), 16) == 0, process.cmdline()
        assert process.rlimit(resource.RLIMIT_CORE) == (expected_limit, expected_limit), process.cmdline()


def test_filter_is_cleared_under_a_hard_limit_of_zero():
    code = "from expunge.services.core_dumps import disable_core_dumps; disable_core_dumps()"
    code += "; print(open('/proc/self/coredump_filter').read())"
    output = subprocess.check_output(["sh", "-c", 'ulimit -c 0; exec "$0" -c "$1"', sys.executable, code])
    assert int(output, 16) == 0
