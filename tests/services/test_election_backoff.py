"""Controllers that have resigned let a slower one lead."""

import asyncio
from unittest.mock import AsyncMock, Mock

from msgspec.structs import replace

from expunge.config import ProcessSettings
from expunge.errors import UnavailableError
from expunge.services.controller import server
from expunge.services.controller.leadership import ResignationError
from expunge.services.controller.standby import POLL_SECONDS
from tests.support.fake_serving import SECRETS, create_config
from tests.support.waiting import wait_until_async

MAX_TERM_COUNT = 8


async def test_two_controllers_that_resign_do_not_alternate(tmp_path, monkeypatch):
    config, leader_names = create_config(), []
    *_, slow_node = nodes = tuple(replace(config.cluster.nodes[0], name=name) for name in "abc")
    config = replace(config, cluster=replace(config.cluster, nodes=nodes))

    def create_leadership(settings, *arguments):
        async def run_term():
            leader_names.append(settings.node.name)
            await asyncio.sleep(3600 if settings.node == slow_node else 1)
            raise ResignationError("no majority of the grantors calls this leader")

        return Mock(run_term=run_term)

    async def check_state_slowly(position):
        await asyncio.sleep(2 * POLL_SECONDS)
        return position

    monkeypatch.setattr(server, "Leadership", create_leadership)
    monkeypatch.setattr(server, "TAKEOVER_SECONDS", 0.5)
    controllers = []
    for node in nodes:
        settings = ProcessSettings(
            role="controller",
            node=node,
            node_directory=str(tmp_path / node.name),
            sqlite_path=str(tmp_path / "metadata.sqlite"),
            config=config,
            secrets=SECRETS,
            default_ledger_archive=str(tmp_path / "archive"),
        )
        controller = server.Controller(settings, Mock(call=AsyncMock(side_effect=UnavailableError("no answer"))))
        controller._check_state = check_state_slowly if node == slow_node else AsyncMock(side_effect=lambda item: item)
        controllers.append(controller)
    tasks = [asyncio.create_task(controller.run_elections()) for controller in controllers]
    try:
        await wait_until_async(lambda: slow_node.name in leader_names or len(leader_names) >= MAX_TERM_COUNT)
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)
        for controller in controllers:
            await controller.close()
    assert leader_names[-1] == slow_node.name
