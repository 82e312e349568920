"""`expunge worker`."""

import asyncio
import contextlib
import dataclasses
import ipaddress
import socket
import tempfile
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace
from yarl import URL

from expunge.cli.connection import DEFAULT_CONNECTION, ClusterAddress, ConnectionOptions, find_cluster
from expunge.cli.output import print_result
from expunge.client.endpoints import parse_urls
from expunge.client.gateways import Gateways
from expunge.client.session import HttpRequest, HttpSession, decode_reply
from expunge.cluster.resource_limits import count_usable_cpus
from expunge.cluster.validation import check_plaintext_hosts
from expunge.config import TrainingConfig, drop_unknown_keys
from expunge.errors import InvalidInputError
from expunge.format_versions import PROTOCOL_VERSION
from expunge.models.context import resolve_gpu_id
from expunge.services.worker.protocol import (
    ENROLLMENT_PATH,
    Enrollment,
    EnrollmentHeader,
    EnrollmentRequest,
    check_worker_protocol,
)

MAX_PROCESS_COUNT = 1024


def run_worker(
    *,
    slots: int | None = None,
    device: tuple[str, ...] = (),
    threads: int = 1,
    predictors: int = 0,
    host: str | None = None,
    port: int = 0,
    long_lease: bool = False,
    connection: ConnectionOptions = DEFAULT_CONNECTION,
    json: bool = False,
) -> None:
    """Add trainers or predictors that store nothing to a running cluster, until this command is stopped.

    The token needs only the worker scope. One in EXPUNGE_TOKEN_FILE can be replaced while the worker runs.

    Parameters
    ----------
    slots
        The number of trainer slots. The default is one for each --device, or else the usable CPUs divided by --threads,
        or none with --predictors.
    device
        The device of a slot, such as cuda:0. Repeat it for several, which the slots take in turn.
    threads
        The threads that each slot offers to `transformer` and to PyTorch plug-ins.
    predictors
        The number of predictor processes. They share one port.
    host
        The address or name at which clients reach the predictors. The default is the address that reaches the gateway.
    port
        The port of the predictors. The default is any free one.
    long_lease
        Keep answering requests with a version token for the cluster's long_lease_seconds while cut off. Acknowledgments
        wait as long.
    json
        Print the result as JSON.
    """
    _check_slot_resources(device, threads)
    if slots is None:
        slots = len(device) or (0 if predictors else max(1, count_usable_cpus() // threads))
    if not (min(slots, predictors) >= 0 and 1 <= slots + predictors <= MAX_PROCESS_COUNT):
        raise InvalidInputError(
            f"--slots {slots} and --predictors {predictors} must not be negative, and total 1 to {MAX_PROCESS_COUNT}"
        )
    if not 0 <= port <= 65535:
        raise InvalidInputError(f"--port must be from 0 to 65535, not {port}")
    address = find_cluster(connection)
    with contextlib.ExitStack() as resources:
        if predictors:
            host = host or _find_local_address(address)
            port = resources.enter_context(_reserve_port(host, port)).getsockname()[1]
        request = EnrollmentRequest(
            PROTOCOL_VERSION, has_trainers=slots > 0, predictor_host=host if predictors else None
        )
        enrollment = asyncio.run(_fetch_enrollment(address, request, connection.timeout_seconds))
        if request.predictor_host and not enrollment.predictor_certificate:
            check_plaintext_hosts(enrollment.config.cluster, [request.predictor_host])
        from expunge.cluster.worker_supervisor import WorkerSupervisor, create_worker_settings

        training = replace(enrollment.config.training, devices=device, threads_per_slot=threads)
        serving = enrollment.config.serving
        if long_lease and not (predictors and serving.long_lease_seconds):
            raise InvalidInputError("--long-lease needs --predictors, and [serving] long_lease_seconds on the nodes")
        serving = serving if long_lease else replace(serving, long_lease_seconds=0)
        enrollment = replace(enrollment, config=replace(enrollment.config, training=training, serving=serving))
        directory = resources.enter_context(tempfile.TemporaryDirectory(prefix="expunge-worker-"))
        settings = create_worker_settings(enrollment, Path(directory), host or "", port)
        url = settings.config.cluster.get_url(settings.node, "predictor") if predictors else None
        result = {"name": settings.node.name, "slots": slots, "predictors": predictors, "predictor_url": url}
        text = (
            f"{settings.node.name} is running {slots} trainer slots and {predictors} predictors"
            f"{f' at {url}' if url else ''}. Press Ctrl-C to stop them."
        )

        async def fetch_predictor_enrollment(token: str, gateway_urls: list[str], ca_file: str) -> Enrollment:
            nodes = dataclasses.replace(address, token=token, gateway_urls=gateway_urls, ca_file=ca_file)
            return await _fetch_enrollment(nodes, replace(request, has_trainers=False), connection.timeout_seconds)

        WorkerSupervisor(enrollment, settings, address.token, fetch_predictor_enrollment).run_until_stopped(
            slots, predictors, connection.timeout_seconds, lambda: print_result(result, text, json)
        )


def _check_slot_resources(devices: tuple[str, ...], thread_count: int) -> None:
    try:
        msgspec.convert({"devices": devices, "threads_per_slot": thread_count}, TrainingConfig)
    except msgspec.ValidationError:
        raise InvalidInputError(
            f"each --device must be cpu or cuda:INDEX, and --threads from 1 to 1024: got {list(devices)} and"
            f" {thread_count}"
        ) from None
    for device in set(devices) - {"cpu"}:
        resolve_gpu_id(device)


def _find_local_address(address: ClusterAddress) -> str:
    """Connecting a datagram socket selects the route to a gateway, and sends nothing."""
    for url in map(URL, parse_urls(address.gateway_urls, "gateway_urls")):
        with contextlib.suppress(OSError):
            family, kind, _, _, target = socket.getaddrinfo(url.host, url.port, type=socket.SOCK_DGRAM)[0]
            with socket.socket(family, kind) as probe:
                probe.connect(target)
                return str(probe.getsockname()[0])
    raise InvalidInputError("this machine has no route to any gateway")


def _reserve_port(host: str, port: int) -> socket.socket:
    """Return a socket that keeps the port while no predictor listens on it. Connections are then refused."""
    try:
        family, _, _, _, target = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)[0]
        if ipaddress.ip_address(target[0]).is_unspecified:
            raise InvalidInputError(f"--host {host} is listed to clients, so it must name this machine")
        if port:
            # Only `listen` detects the reservation of another worker, which `bind` can overlook.
            socket.create_server(target, family=family).close()
        reservation = socket.socket(family)
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(target)
        # From here on, only a socket of this user with SO_REUSEPORT can listen on the port.
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 0)
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
        return reservation
    except (OSError, UnicodeError) as error:
        raise InvalidInputError(f"the predictors cannot listen on --host {host} and --port {port}: {error}") from error


async def _fetch_enrollment(address: ClusterAddress, request: EnrollmentRequest, timeout_seconds: float) -> Enrollment:
    session = HttpSession(address.token, address.ca_file)
    try:
        gateways = Gateways(session, parse_urls(address.gateway_urls, "gateway_urls"), timeout_seconds)
        reply = await gateways.call(HttpRequest("POST", ENROLLMENT_PATH, msgspec.json.encode(request)))
        check_worker_protocol(decode_reply(reply, EnrollmentHeader).protocol_version, PROTOCOL_VERSION)
        fields = decode_reply(reply, dict[str, Any])
        drop_unknown_keys(fields["config"])
        return msgspec.convert(fields, Enrollment)
    finally:
        await session.close()
