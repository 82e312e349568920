"""A cluster without records may be one that has lost its disks, and has not mounted its ledger archive."""

import pytest

from expunge.errors import UnavailableError
from expunge.protocol import OpenIngest
from tests.support.control import ControlDriver


def test_only_a_cluster_without_records_needs_a_shared_archive_for_an_ingest():
    machine = ControlDriver().machine
    machine.archive.is_shared = False
    assert machine.header.last_batch_number and machine.handle_request(OpenIngest()).attempt_id
    machine.header.last_batch_number = 0
    with pytest.raises(UnavailableError, match="a second member sees its ledger archive"):
        machine.handle_request(OpenIngest())
    machine.archive.is_shared = True
    assert machine.handle_request(OpenIngest()).attempt_id
