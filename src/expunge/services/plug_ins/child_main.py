"""What the programs of a plug-in's processes share: `child.py` for a trainer, and `serving_child.py` for the others."""

import os
import socket
import traceback
from collections.abc import Callable
from typing import NoReturn

from setproctitle import setproctitle

from expunge.errors import ExpungeError
from expunge.services.plug_ins.channel import Channel
from expunge.services.plug_ins.process import Failure


def describe_failure(error: BaseException) -> Failure:
    # The message of a plug-in's own exception may quote a record.
    message = str(error) if isinstance(error, ExpungeError) else None
    return Failure(type(error).__name__, message, "".join(traceback.format_tb(error.__traceback__)))


def serve_channel(serve: Callable[[Channel], None], channel: Channel) -> NoReturn:
    """End the process when `serve` ends, on whichever thread."""
    try:
        serve(channel)
    except ConnectionError:
        pass
    except BaseException:
        traceback.print_exc()
    os._exit(1)  # A normal exit would wait for the plug-in's threads.


def run_child(title: str, serve: Callable[[Channel], None]) -> NoReturn:
    """`serve` gets the socket that is the standard input."""
    setproctitle(title)
    connection = socket.socket(fileno=os.dup(0))
    os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
    serve_channel(serve, Channel(connection))
