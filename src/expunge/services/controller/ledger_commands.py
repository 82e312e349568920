"""Executes the leader's commands for the ledger."""

from expunge.control import events
from expunge.errors import UnavailableError
from expunge.storage.ledger.client import Ledger


async def execute_ledger_command(ledger: Ledger, command: events.LedgerCommand) -> events.Event:
    """Return the event that reports the result of `command`."""
    try:
        match command:
            case events.AppendEntry():
                return events.EntryAppended(await ledger.append_entry(command.entry))
            case events.WriteWatermark():
                await ledger.write_watermark(command.commit_number, command.ledger_head, command.change_number)
                return events.WatermarkWritten(command.commit_number)
            case events.ReadFinishedErasures():
                return events.FinishedErasuresRead(command.lookup_id, await ledger.get_erasures(command.erasure_ids))
            case events.StoreFinishedErasures():
                await ledger.put_erasures(command.erasures)
                return events.FinishedErasuresStored([details.status.id for details in command.erasures])
            case events.StoreVersionHistory():
                await ledger.put_versions(command.history)
                return events.VersionHistoryStored(command.history.version)
    except UnavailableError as error:
        return events.LedgerCommandFailed(command, str(error))
