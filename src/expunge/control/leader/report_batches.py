"""The message in which a node's agent carries several reports of jobs. Each is applied as if it had arrived alone."""

from expunge.control.machine import ControlMachine
from expunge.errors import ExpungeError, InvariantError
from expunge.protocol import AnnounceJobEnd, FinishShardJob, Request

# The code and the message of a report's error, or None.
ReportResult = tuple[str, str] | None


class ReportJobs(Request[list[ReportResult]], frozen=True):
    """Return a result for each announcement, and then for each result of a job."""

    announcements: list[AnnounceJobEnd]
    results: list[FinishShardJob]


def apply_reports(machine: ControlMachine, request: ReportJobs) -> list[ReportResult]:
    results: list[ReportResult] = []
    for report in (*request.announcements, *request.results):
        try:
            machine.handle_request(report)
            results.append(None)
        except InvariantError:
            raise
        except ExpungeError as error:
            results.append((error.code, str(error)))
    return results
