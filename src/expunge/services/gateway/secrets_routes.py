"""The route that tells an operator whether every node has loaded a new secrets file."""

from starlette.requests import Request
from starlette.responses import Response

from expunge.api import NodeSecrets, SecretsReport
from expunge.control.nodes.removed_nodes import REMOVED_NODE_TIMEOUT_SECONDS
from expunge.services.gateway.context import GatewayContext
from expunge.services.gateway.http import Endpoint, create_json_response
from expunge.services.openapi import Contract
from expunge.services.secrets_state import STATE_TIMEOUT_SECONDS, GetSecretsState
from expunge.transport.secrets_file import create_internal_pool


class SecretsRoutes:
    def __init__(self, context: GatewayContext) -> None:
        self._context = context

    def list_endpoints(self) -> list[Endpoint]:
        return [Endpoint("GET", "/v1/secrets", "monitor", self.report_secrets, Contract(SecretsReport))]

    async def report_secrets(self, request: Request) -> Response:
        """Return a fingerprint of the secrets that each node has loaded, and no secret. This needs no leader."""
        settings, nodes = self._context.settings, self._context.nodes
        async with create_internal_pool(settings) as pool:
            states = await pool.call_nodes(nodes, "supervisor", GetSecretsState(), STATE_TIMEOUT_SECONDS)
            items = [
                NodeSecrets(node.name, state.fingerprint, state.error, state.has_outdated_etcd)
                if (state := states.get(node))
                else NodeSecrets(node.name, None, pool.find_refusal([node], "supervisor") or "it does not answer")
                for node in nodes
            ]
        # Its gateway and its predictors accept the tokens of its own file, and the cluster has forgotten its address.
        reason = (
            f"it was removed from the cluster, and has served in the last {REMOVED_NODE_TIMEOUT_SECONDS} s; stop it"
        )
        items += (NodeSecrets(name, None, reason) for name in self._context.running_removed_names)
        return create_json_response(SecretsReport(settings.cluster_id, items))
