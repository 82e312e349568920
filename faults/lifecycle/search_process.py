"""Searches of disks in another process. In a thread, those of twelve disks take the GIL from the clients."""

from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np

from faults.disk_search import DiskSearcher
from faults.history import DiskSearch

# In the executor's only process, by the name of the disk.
_searchers: dict[str, DiskSearcher] = {}


class RemoteSearcher:
    """Has the `search_files` of a DiskSearcher, which blocks."""

    def __init__(self, executor: ProcessPoolExecutor, name: str, directory: Path, ignored_indexes: np.ndarray) -> None:
        self._executor = executor
        self._name = name
        executor.submit(_add_searcher, name, DiskSearcher(name, directory, ignored_indexes))

    def search_files(self, directory: Path) -> DiskSearch:
        return self._executor.submit(_search_files, self._name, directory).result()


def _add_searcher(name: str, searcher: DiskSearcher) -> None:
    _searchers[name] = searcher


def _search_files(name: str, directory: Path) -> DiskSearch:
    return _searchers[name].search_files(directory)
