"""The default of `[cluster] ledger_archive`."""

from pathlib import Path

from expunge.cluster.files import create_private_directory
from expunge.config import ProcessSettings
from expunge.errors import InvalidInputError
from expunge.storage.archive.used_directories import get_state_directory

# A temporary cluster creates this in its data directory, so that it leaves nothing behind elsewhere.
TEMPORARY_ARCHIVE_NAME = "temporary-ledger-archive"


def get_default_archive_directory(data_directory: Path) -> Path:
    """Return the location for a cluster of `expunge up` that does not set `ledger_archive`."""
    if (data_directory / TEMPORARY_ARCHIVE_NAME).is_dir():
        return data_directory / TEMPORARY_ARCHIVE_NAME
    return get_state_directory() / "ledger-archive"


def check_archive_location(settings: ProcessSettings) -> None:
    """Raise InvalidInputError if the deployment of `settings` uses the default location, and cannot create it."""
    if settings.config.cluster.ledger_archive is None and settings.default_ledger_archive is not None:
        try:
            create_private_directory(Path(settings.default_ledger_archive))
        except OSError as error:
            raise InvalidInputError(
                f"cannot create the ledger archive ({error}): set XDG_STATE_HOME, or [cluster] ledger_archive"
            ) from error
