"""Completes and checks the specification of a new ensemble, as the founding of a cluster does.

A gateway runs this module. Standard input has the tables of a configuration file as JSON, and the last line of standard
output has the specification and the model's version.
"""

import sys

import msgspec

from expunge.cluster.founding import SPECIFICATION_KEYS, fill_omitted_keys
from expunge.cluster.preparation import prepare_model
from expunge.config import Config
from expunge.errors import ExpungeError


def _run_preparation() -> None:
    tables = msgspec.json.decode(sys.stdin.buffer.read())
    given_keys = {f"{section}.{name}" for section, table in tables.items() for name in table}
    omitted_keys = [key for key in SPECIFICATION_KEYS if key not in given_keys]
    try:
        config = fill_omitted_keys(msgspec.convert(tables, Config), omitted_keys, None)
        model_version = prepare_model(config.get_specification())
    except ExpungeError as error:
        sys.exit(str(error))
    print(msgspec.json.encode([config.get_specification(), model_version]).decode())


if __name__ == "__main__":
    _run_preparation()
