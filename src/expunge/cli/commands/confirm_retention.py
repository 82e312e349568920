"""`expunge confirm-retention`."""

from expunge.cli.confirmation import confirm_on_terminal
from expunge.cli.connection import DEFAULT_CONNECTION, ConnectionOptions, open_client
from expunge.cli.output import print_result


def run_confirm_retention(
    max_age_days: int,
    /,
    *,
    yes: bool = False,
    connection: ConnectionOptions = DEFAULT_CONNECTION,
    json: bool = False,
) -> None:
    """Let a new or shorter retention limit take effect, or accept the leader's clock. Expiry is permanent.

    Parameters
    ----------
    max_age_days
        The configured limit. Any other value is refused, which catches a typing error in the configuration.
    yes
        Do not ask on a terminal.
    json
        Print the result as JSON.
    """
    with open_client(connection) as client:
        status = client.get_status().retention
        if not yes and status and status.max_age_days == max_age_days and status.unconfirmed_cutoff:
            confirm_on_terminal(f"Permanently remove every record dated before {status.unconfirmed_cutoff}?")
        status = client.confirm_retention(max_age_days)
    effect = f"Records dated before {status.cutoff} expire." if status.cutoff else "No slice is that old yet."
    print_result(status, f"Confirmed max_age_days = {max_age_days}. {effect}", json)
