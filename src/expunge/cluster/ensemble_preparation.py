"""Completes and checks the specification of a new ensemble, as the founding of a cluster does.

A gateway runs this module. Standard input has the tables of a configuration file as JSON, and the last line of standard
output has the specification and the model's version.
"""

import os
import sys

import msgspec

from expunge.cluster.founding import SPECIFICATION_KEYS, fill_omitted_keys
from expunge.cluster.preparation import prepare_model_in_process
from expunge.config import Config
from expunge.errors import ExpungeError


def _run_preparation() -> None:
    tables = msgspec.json.decode(sys.stdin.buffer.read())
    given_keys = {f"{section}.{name}" for section, table in tables.items() for name in table}
    omitted_keys = [key for key in SPECIFICATION_KEYS if key not in given_keys]
    try:
        config = fill_omitted_keys(msgspec.convert(tables, Config), omitted_keys, None)
        model = prepare_model_in_process(config.get_specification())
    except ExpungeError as error:
        sys.exit(str(error))
    if model.error and not config.serving.allow_nonconforming_model:
        sys.exit(f"{model.error}. To try it anyway, set [serving] allow_nonconforming_model = true on the nodes")
    # A plug-in may have printed without a newline, or started a thread that would delay a normal exit.
    print(f"\n{msgspec.json.encode([config.get_specification(), model.version]).decode()}", flush=True)
    os._exit(0)


if __name__ == "__main__":
    _run_preparation()
