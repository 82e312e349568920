import pytest

from tests.client.test_sync_client import run_script
from tests.support.fake_cluster import TOKEN

SERVER_COUNT = 1


@pytest.mark.parametrize("host", ["127.0.0.1", "localhost"])
async def test_forked_child_without_a_request_exits_normally(cluster, host):
    script = """
        import os, sys
        from expunge import Client
        client = Client(sys.argv[1], sys.argv[2])
        client.erase(["u1"])
        if os.fork() == 0:
            sys.exit()
        print(os.waitstatus_to_exitcode(os.wait()[1]), client.erase(["u2"]).state)
    """
    result = await run_script(script, cluster.gateways[0].url.replace("127.0.0.1", host), TOKEN)
    assert result.stdout == "0 acknowledged\n"


async def test_thread_resolves_a_host_name_after_the_main_thread_has_ended(cluster):
    script = """
        import sys, threading
        from expunge import Client
        def erase_user():
            threading.main_thread().join()
            print(client.erase(["u1"]).state)
        client = Client(sys.argv[1], sys.argv[2])
        threading.Thread(target=erase_user).start()
    """
    result = await run_script(script, cluster.gateways[0].url.replace("127.0.0.1", "localhost"), TOKEN)
    assert result.stdout == "acknowledged\n", result.stderr
