"""The `expunge` command: the table of subcommands, and the conversion of errors to one line and an exit status."""

import gc
import itertools
import os
import signal
import sys
from collections.abc import Sequence
from functools import partial

from cyclopts import App, CycloptsError, Parameter, UnknownCommandError

from expunge.cli.id_arguments import check_id_arguments
from expunge.cli.integers import check_integer_arguments, check_null_arguments
from expunge.cli.output import print_error
from expunge.cluster.kernel_cache import select_kernel_cache
from expunge.cluster.launcher import THREAD_COUNT_VARIABLES
from expunge.errors import ExpungeError, InvalidInputError
from expunge.format_versions import get_release

# Command name, module in `expunge.cli.commands`, summary. A module is imported only when its command runs.
COMMANDS = (
    ("demo", "demo", "Load, train, predict, erase and audit on a temporary cluster."),
    ("up", "up", "Run a cluster on this machine, in the foreground."),
    ("node", "node", "Run one machine's processes of a multi-machine cluster."),
    ("worker", "worker", "Add trainers or predictors that store nothing to a running cluster."),
    ("init-secrets", "init_secrets", "Create the tokens and keys of a multi-machine cluster."),
    ("rotate-secrets", "rotate_secrets", "Replace tokens or the receipt key, one step at a time."),
    ("token", "token", "Create, rotate, revoke or list the tokens of single callers."),
    ("wait-secrets", "wait_secrets", "Wait until every node uses a secrets file."),
    ("init-certificates", "init_certificates", "Create a certificate authority and TLS certificates."),
    ("generate", "generate", "Write synthetic records."),
    ("import", "import_records", "Load records from Parquet, CSV, TSV or JSON Lines files."),
    ("consume", "consume", "Read records and erasures from Kafka topics."),
    ("predict", "predict", "Print the scores of texts and the ensemble version."),
    ("score", "score", "Score each row of a file, and write the scores to another."),
    ("erase", "erase", "Erase users or records."),
    ("check-ids", "check_ids", "List stored user ids in a spelling that erasures would miss."),
    ("receipt", "receipt", "Issue or verify a signed receipt of an erasure."),
    ("receipt-key", "receipt_key", "Print the public key that verifies receipts."),
    ("report", "report", "Report on the erasures of a period."),
    ("status", "status", "Show the state of the cluster."),
    ("export", "export", "Write the remaining records as Parquet."),
    ("audit", "audit", "Retrain from nothing and compare with the served weights."),
    ("evaluate", "evaluate", "Measure the served ensemble on labelled records."),
    ("ensemble", "ensemble", "Build, promote, list or delete ensembles, to change the model or the shards."),
    ("confirm-retention", "confirm_retention", "Let a new or shorter retention limit take effect."),
    ("check-model", "check_model", "Run the conformance suite on a model."),
    ("plan", "plan", "Recommend a configuration, and simulate waves of erasures on it."),
    ("backup", "backup", "Write the records, models and ledger to a directory or a bucket."),
    ("list-backups", "list_backups", "List the backups in a bucket."),
    ("delete-backups", "delete_backups", "Delete the old backups in a bucket."),
    ("restore", "restore", "Rebuild a stopped cluster from its disks or a backup, and keep its erasures."),
    ("accept-recovery", "accept_recovery", "Print what the last recovery lost, and clear its health problem."),
    ("finalize-upgrade", "finalize_upgrade", "Enable a new release's formats, which ends the time for a rollback."),
    ("drain", "drain", "Move a running node's copies and quorum seat to the other nodes."),
    ("prepare-rollout", "prepare_rollout", "Drain a StatefulSet's surplus nodes, and wait until the rest may restart."),
    ("remove-node", "remove_node", "Declare a node's disk destroyed."),
    ("quorum", "quorum", "Add or remove a member of the quorum, or resume it with one absent."),
)
USAGE_EXIT_STATUS = 2


def create_app(arguments: Sequence[str]) -> App:
    app = App(
        name="expunge",
        help="Train and serve classifiers that forget a user's records exactly, without stopping predictions.",
        version=get_release,
        default_parameter=Parameter(negative=()),
        config=[check_null_arguments, check_integer_arguments, partial(check_id_arguments, arguments)],
        print_error=False,
        exit_on_error=False,
        suppress_keyboard_interrupt=False,
        result_action="return_int_as_exit_code_else_zero",
    )
    for index, (name, module_name, summary) in enumerate(COMMANDS):
        # The summary would hide the docstring in the help of the selected command.
        help_text = None if name in arguments[:1] else summary
        app.command(f"expunge.cli.commands.{module_name}:run_{module_name}", name=name, help=help_text, sort_key=index)
    return app


def run_command(arguments: Sequence[str]) -> int:
    """Run the command line `arguments`, and return the exit status."""
    as_json = "--json" in itertools.takewhile(lambda argument: argument != "--", arguments)
    try:
        exit_status: int = create_app(arguments)(arguments)
        sys.stdout.flush()
    except UnknownCommandError:
        # The library's message would import every command to suggest one.
        command_names = ", ".join(name for name, _, _ in COMMANDS)
        print_error(f"the first argument must be a command: {command_names}", InvalidInputError.code, as_json)
        return USAGE_EXIT_STATUS
    except CycloptsError as error:
        print_error(str(error), InvalidInputError.code, as_json)
        return USAGE_EXIT_STATUS
    except ExpungeError as error:
        print_error(str(error), error.code, as_json)
        return 1
    except BrokenPipeError:
        # The reader of standard output has exited. The redirection keeps the final flush from failing again.
        os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stdout.fileno())
        return 128 + signal.SIGPIPE
    except OSError as error:
        print_error(str(error), "io_error", as_json)
        return 1
    except KeyboardInterrupt:
        print_error("interrupted", "interrupted", as_json)
        return 128 + signal.SIGINT
    return exit_status


def main() -> int:
    select_kernel_cache()
    # A command must train the same weights as a trainer. The numerical libraries read these when they are imported.
    os.environ.update(dict.fromkeys(THREAD_COUNT_VARIABLES, "1"))
    exit_status = run_command(sys.argv[1:])
    # The garbage collections of the interpreter's shutdown take over half a second once Numba is loaded.
    gc.freeze()
    return exit_status
