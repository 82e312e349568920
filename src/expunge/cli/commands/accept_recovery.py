"""`expunge accept-recovery`."""

from expunge.api import RecoveryAcceptance
from expunge.cli.connection import DEFAULT_CONNECTION, ConnectionOptions, open_client
from expunge.cli.output import print_result
from expunge.control.state.recovery_report import describe_findings


def run_accept_recovery(*, connection: ConnectionOptions = DEFAULT_CONNECTION, json: bool = False) -> None:
    """Print what the last recovery lost or changed, and clear its health problem.

    Parameters
    ----------
    json
        Print the report as JSON.
    """
    with open_client(connection) as client:
        report = client.accept_recovery()
    lines = ["The cluster has no report of a recovery."]
    if report is not None:
        lines = [f"Accepted the recovery of {report.recovered_at:%Y-%m-%d %H:%M:%S} UTC, at version {report.version}."]
        lines += list(describe_findings(report)) or ["Nothing is known to be lost."]
    print_result(RecoveryAcceptance(report), "\n".join(lines), json)
