"""The exit status of a command does not depend on the threads of obstore."""

import subprocess
import sys

import pytest

# The thread that delivers obstore's result stays in Python code, as it does if a busy machine preempts it there.
PROGRAM = """
import asyncio, atexit, sys, time

import expunge.__main__
import expunge.cli.main
from obstore.store import MemoryStore

class BlockingLoop(asyncio.SelectorEventLoop):
    def call_soon_threadsafe(self, *arguments, **options):
        super().call_soon_threadsafe(*arguments, **options)
        while True:
            time.sleep(0.0001)

class SlowFinalizer:
    def __del__(self, sleep=time.sleep):
        sleep(1)

async def put_object():
    await MemoryStore().put_async("key", b"")

def run_command(arguments):
    BlockingLoop().run_until_complete(put_object())
    sys.modules["slow_finalizer"] = SlowFinalizer()
    atexit.register(print, "exit handler")
    LAST_STATEMENT

expunge.cli.main.run_command = run_command
expunge.__main__.main()
"""


@pytest.mark.parametrize("last_statement", ["return 3", "sys.exit(3)"])
def test_command_keeps_its_exit_status_while_a_thread_of_obstore_runs(last_statement):
    program = PROGRAM.replace("LAST_STATEMENT", last_statement)
    result = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True, timeout=300)
    assert (result.returncode, result.stdout) == (3, "exit handler\n"), result.stderr
