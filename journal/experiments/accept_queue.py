"""500 TLS clients dial a server whose event loop is slow. Prints how many have been answered, every five seconds."""

import asyncio
import multiprocessing
import socket
import tempfile
import time
from contextlib import suppress
from pathlib import Path

import uvloop

from expunge.config import TlsConfig
from expunge.errors import UnavailableError
from expunge.transport import tls_identity as tls_module
from expunge.transport.certificates import CertificateAuthority
from expunge.transport.rpc import Ping, RpcPool, RpcServer

CLIENT_COUNT = 500
# Those of a store on a starved machine of the wide profile.
ITERATION_SECONDS = 0.008
HANDSHAKE_SECONDS = 0.008


async def serve(tls: TlsConfig, port: int) -> None:
    identity = tls_module.watch_identity(tls)
    get_value = identity.get_value
    identity.get_value = lambda: time.sleep(HANDSHAKE_SECONDS) or get_value()
    await RpcServer("token", tls, {}).start("127.0.0.1", port)
    while True:
        time.sleep(ITERATION_SECONDS)
        await asyncio.sleep(0)


async def dial(tls: TlsConfig, port: int) -> None:
    async def call_until_answered() -> RpcPool:
        pool = RpcPool("token", tls)
        while True:
            with suppress(UnavailableError):
                await pool.call("127.0.0.1", port, Ping(), 0.5)
                return pool
            await asyncio.sleep(0.05)

    tasks = [asyncio.create_task(call_until_answered()) for _ in range(CLIENT_COUNT)]
    for _ in range(5):
        await asyncio.sleep(5)
        print(sum(task.done() for task in tasks), end=" ", flush=True)


with tempfile.TemporaryDirectory() as directory, socket.create_server(("127.0.0.1", 0)) as reservation:
    ca_path, certificate_path, key_path = paths = [Path(directory, name) for name in ("ca", "certificate", "key")]
    for path, data in zip(paths, CertificateAuthority("secret").issue_credentials("a", ["127.0.0.1"]), strict=True):
        path.write_bytes(data)
    config, free_port = TlsConfig(str(certificate_path), str(key_path), str(ca_path)), reservation.getsockname()[1]
    reservation.close()
    multiprocessing.Process(target=lambda: uvloop.run(serve(config, free_port)), daemon=True).start()
    time.sleep(1)
    uvloop.run(dial(config, free_port))
