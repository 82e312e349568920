"""The request of a drain during the upgrade from release 0.8.0, whose gateways and leaders have no checks for it."""

import pytest
from msgspec.structs import replace

from expunge.api import DRAIN_HEADER
from expunge.control.status.health import create_problem
from expunge.control.status.summary import create_status
from expunge.errors import ConflictError
from tests.support.control import ControlDriver
from tests.support.fake_cluster import create_error_reply, create_reply

SERVER_COUNT = 1
UNREAD_DATA = create_problem("unread_data", "Purges wait for records on a.")
PREVIOUS_DISK = create_problem("unswept_directory", "Run `expunge remove-node a@12345678`.")


def imitate_previous_release(cluster, cluster_version, problems):
    status = create_status(ControlDriver().machine, "a", 0)

    async def answer_request(request):
        if request.path == "/v1/status":
            return create_reply(replace(status, cluster_version=cluster_version, problems=problems))
        if set(request.query) - {"disk_id"}:
            return create_error_reply(400, "invalid_input", message="unknown query parameter")
        return create_reply({})

    cluster.gateways[0].handler = answer_request


@pytest.mark.parametrize(
    ("name", "is_drain", "cluster_version", "problems"),
    [
        ("a", True, 1, []),
        ("b", True, 1, [PREVIOUS_DISK]),
        ("a", False, 1, [UNREAD_DATA, PREVIOUS_DISK]),
        ("a", True, 2, [UNREAD_DATA, PREVIOUS_DISK]),
    ],
)
async def test_removal_has_only_the_query_parameters_of_0_8_0(
    cluster, client, name, is_drain, cluster_version, problems
):
    imitate_previous_release(cluster, cluster_version, problems)
    await client.remove_node(name, is_drain=is_drain)
    (request,) = cluster.list_requests(f"/v1/nodes/{name}")
    assert request.headers.get(DRAIN_HEADER) == ("true" if is_drain else None)


@pytest.mark.parametrize("problem", [UNREAD_DATA, PREVIOUS_DISK])
async def test_drain_that_0_8_0_would_execute_unsafely_is_not_sent(cluster, client, problem):
    imitate_previous_release(cluster, 1, [problem])
    with pytest.raises(ConflictError, match="finalize-upgrade"):
        await client.remove_node("a", is_drain=True)
    assert not cluster.list_requests("/v1/nodes/a")
