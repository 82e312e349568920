"""Runs the processes of one worker.

They are forked from this process after it has loaded the libraries, the kernels and the tombstones. A slot therefore
starts in milliseconds, and shares most of its memory (journal/decisions/workers.md).
"""

import asyncio
import logging
import os
import signal
import socket
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from secrets import token_hex

from msgspec.structs import replace

from expunge.catalog import EnsembleDefinition, is_plug_in
from expunge.client.tokens import Token
from expunge.cluster.credentials import generate_secrets
from expunge.cluster.files import write_private_file
from expunge.cluster.fork_server import freeze_objects, set_process_label
from expunge.cluster.preparation import BaseAccess, prepare_model
from expunge.cluster.processes import RESTART_DELAY_SECONDS, SupervisedProcess, get_kernel_specification
from expunge.cluster.role_process import run_role
from expunge.config import NodeConfig, ProcessSettings, TlsConfig
from expunge.errors import ExpungeError
from expunge.models.bases import list_base_digests
from expunge.models.registry import load_model
from expunge.protocol import WORKER_NAME_PREFIX
from expunge.services.core_dumps import disable_core_dumps
from expunge.services.ensemble_models import check_model_version
from expunge.services.identity import create_identity
from expunge.services.worker.protocol import Enrollment
from expunge.services.worker.server import FetchEnrollment, WorkerServices, write_predictor_credentials
from expunge.training.compilation import compile_kernels
from expunge.transport.certificates import CertificateAuthority

logger = logging.getLogger(__name__)

EXIT_POLL_SECONDS = 0.02


def create_worker_settings(enrollment: Enrollment, directory: Path, host: str, port: int) -> ProcessSettings:
    """`directory` gets the TLS files, the pretrained bases and the predictors' counters, and nothing else."""
    config = enrollment.config
    if enrollment.ca_certificate:
        tls = TlsConfig(*(str(directory / name) for name in ("predictor.pem", "predictor.pem", "ca.pem")))
        if not enrollment.predictor_certificate:  # The files load together, so a worker without predictors needs one.
            _, certificate, key = CertificateAuthority(token_hex()).issue_credentials("unused", ["unused.invalid"])
            enrollment = replace(enrollment, predictor_certificate=certificate.decode(), predictor_key=key.decode())
        write_predictor_credentials(tls.certificate_file, enrollment)
        write_private_file(Path(tls.ca_file), enrollment.ca_certificate.encode())
        config = replace(config, cluster=replace(config.cluster, tls=tls))
    node = NodeConfig(f"{WORKER_NAME_PREFIX}{socket.gethostname()}-{token_hex(3)}", host, base_port=0)
    return ProcessSettings(
        role="trainer",
        node=replace(node, base_port=port - node.get_port("predictor")),
        node_directory=str(directory),
        config=config,
        # The field is required, and a worker has none of the cluster's secrets. Nothing accepts these.
        secrets=generate_secrets(),
        model_version=enrollment.model_version,
    )


def _prepare_kernels(settings: ProcessSettings, ensembles: Sequence[EnsembleDefinition]) -> None:
    """Load the kernels, or raise InvalidInputError if this machine lacks the model of one of `ensembles`."""
    base_access = BaseAccess(settings.node_directory)
    for ensemble in ensembles:
        specification = ensemble.specification
        # A plug-in may start threads or open a GPU, neither of which survives a fork, so only the slots load it.
        is_isolated = is_plug_in(specification)
        model = prepare_model(specification, base_access=base_access) if is_isolated else load_model(specification)
        check_model_version(ensemble, create_identity(settings), model.version)
    compile_kernels(get_kernel_specification(settings.config))


class WorkerSupervisor:
    def __init__(
        self, enrollment: Enrollment, settings: ProcessSettings, token: Token, fetch_enrollment: FetchEnrollment
    ) -> None:
        self._services = WorkerServices(enrollment, token, fetch_enrollment)
        self._ensembles = enrollment.ensembles
        self._settings = settings
        self._processes: dict[int, ProcessSettings] = {}
        # The children's standard input. It closes when this process ends, even by SIGKILL, and they then exit.
        self._read_descriptor, self._write_descriptor = os.pipe()

    def run_until_stopped(
        self, slot_count: int, predictor_count: int, timeout_seconds: float, on_start: Callable[[], None]
    ) -> None:
        """Return after SIGTERM or SIGINT. Raises ExpungeError if a process fails by itself, as with a retired token."""
        signal.signal(signal.SIGTERM, signal.default_int_handler)
        try:
            disable_core_dumps()
            asyncio.run(self._services.download_bases(self._settings, list_base_digests(self._ensembles)))
            _prepare_kernels(self._settings, self._ensembles)
            if slot_count:
                asyncio.run(self._services.load_tombstones(self._settings, timeout_seconds))
            freeze_objects()
            config = self._settings.config
            config = replace(config, serving=replace(config.serving, processes_per_node=predictor_count))
            for index in range(predictor_count):
                self._start_process(replace(self._settings, role="predictor", process_index=index, config=config))
            for index in range(slot_count):
                self._start_process(replace(self._settings, process_index=index))
            on_start()
            self._restart_killed_processes()
        except KeyboardInterrupt:
            pass
        finally:
            self._stop_processes()

    def _start_process(self, settings: ProcessSettings) -> None:
        if pid := os.fork():
            self._processes[pid] = settings
            return
        try:
            signal.signal(signal.SIGTERM, signal.SIG_DFL)
            signal.signal(signal.SIGINT, signal.SIG_IGN)
            os.close(self._write_descriptor)
            os.dup2(self._read_descriptor, 0)
            set_process_label(f"worker/{settings.role}-{settings.process_index}")
            if settings.role == "predictor":
                run_role(settings, self._services.run_predictor)
            run_role(settings, self._services.run_trainer)
        finally:
            os._exit(1)

    def _restart_killed_processes(self) -> None:
        while True:
            pid, wait_status = os.wait()
            if (settings := self._processes.pop(pid, None)) is None:
                continue
            name, exit_status = f"{settings.role}-{settings.process_index}", os.waitstatus_to_exitcode(wait_status)
            if exit_status > 0:
                raise ExpungeError(f"{name} failed; see the log above")
            logger.warning("%s ended with status %d and will restart", name, exit_status)
            time.sleep(RESTART_DELAY_SECONDS)
            self._start_process(settings)

    def _stop_processes(self) -> None:
        for signal_number in (signal.SIGTERM, signal.SIGINT):
            signal.signal(signal_number, signal.SIG_IGN)
        for pid in self._processes:
            os.kill(pid, signal.SIGTERM)
        deadline = time.monotonic() + SupervisedProcess.stop_timeout_seconds
        for pid in self._processes:
            while os.waitpid(pid, os.WNOHANG)[0] == 0:
                if time.monotonic() > deadline:
                    os.kill(pid, signal.SIGKILL)
                time.sleep(EXIT_POLL_SECONDS)
