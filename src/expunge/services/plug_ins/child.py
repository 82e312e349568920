"""The program of a trainer's plug-in process. It answers one request at a time on the socket of its standard input.

A request is `[name, *arguments]`. A reply is `[failure, result]`, where `failure` is None or a `Failure`. The first
request loads the plug-in. Most others are the methods of `TrainingState`, on a state that `close_state` resets.
"""

import contextlib
import math
from collections.abc import Sequence
from typing import Any

import msgspec

from expunge.config import TrainingSpecification
from expunge.errors import ExpungeError, InvalidInputError
from expunge.models.base import unpack_records
from expunge.models.conformance import find_plug_in_error
from expunge.models.fingerprints import (
    ModelProbe,
    check_constants,
    compute_file_digests,
    compute_fingerprint,
    list_model_files,
    read_file_statuses,
)
from expunge.models.registry import load_model
from expunge.models.weights import Buffer, decode_weights
from expunge.services.plug_ins.channel import Channel, SharedBuffers
from expunge.services.plug_ins.child_main import describe_failure, run_child
from expunge.training.training_state import LocalTrainingState

Reply = tuple[object, Sequence[Buffer]]


class LoadedPlugIn:
    def __init__(self, specification: TrainingSpecification, buffers: SharedBuffers) -> None:
        self._specification = specification
        self._buffers = buffers
        self.model = load_model(specification)
        self._file_statuses = self._read_file_statuses()
        # This also warms the plug-in up, so that no job's duration includes a compilation.
        self.fingerprint = compute_fingerprint(specification, self.model, "training")
        self._probe = ModelProbe(specification, self.model)
        self._state = self._create_state()
        self._has_started_job = False

    def answer_request(self, request: list[Any], payload: memoryview) -> Reply:
        state = self._state
        if request == ["has_changed_files"]:  # This request starts no job.
            self._verify_idle_change()
            return self._has_changed_files(), []
        if not self._has_started_job:
            self._has_started_job = True
            self._verify_idle_change()
        match request:
            case ["apply_checkpoint", is_full]:
                state.apply_checkpoint(payload, is_full)
            case ["start_checkpoints"]:
                return state.start_checkpoints(), []
            case ["train_records"]:
                state.train_records(*unpack_records(decode_weights(payload)))
            case ["encode_checkpoint", max_size_ratio, earlier_delta_bytes]:
                checkpoint = state.encode_checkpoint(max_size_ratio, earlier_delta_bytes)
                return checkpoint.is_full, checkpoint.parts
            case ["export_model"]:
                parts, *fields = state.export_model()
                return fields, parts
            case ["compute_weights_digest"]:
                return state.compute_weights_digest(), []
            case ["find_model_error"]:
                return state.find_model_error(payload), []
            case ["verify_model"]:
                self._verify_model()
            case ["close_state"]:
                self._state, self._has_started_job = self._create_state(), False
                self._buffers.erase_contents()  # The plug-in may have kept its inputs.
            case ["check_model"]:
                return find_plug_in_error(self._specification, math.inf), []
            case _:
                raise InvalidInputError(f"unknown request {request[0]!r}")
        return None, []

    def _create_state(self) -> LocalTrainingState:
        return LocalTrainingState(self._specification, self.model, self.fingerprint.environment)

    def _verify_idle_change(self) -> None:
        """Accept the files that were touched or restored between two jobs. Others keep their old statuses."""
        with contextlib.suppress(OSError, ExpungeError):
            statuses = self._read_file_statuses()
            if statuses != self._file_statuses and compute_file_digests(self.model) == self.fingerprint.file_digests:
                self._file_statuses = statuses

    def _verify_model(self) -> None:
        """A plug-in may map its files, or read them in each call, and a file may be restored before the job ends."""
        if self._has_changed_files() or self.fingerprint.probe_logits not in (b"", self._probe.compute_logits()):
            raise InvalidInputError("the plug-in's files or probe logits have changed since its process started")
        check_constants(self.model)

    def _has_changed_files(self) -> bool:
        return self._read_file_statuses() != self._file_statuses

    def _read_file_statuses(self) -> object:
        return read_file_statuses(list_model_files(self.model))


def _serve_requests(channel: Channel) -> None:
    buffers, plug_in = SharedBuffers(), None
    while True:
        request, payload = channel.receive_message(buffers)
        reply: Reply = None, []
        failure = None
        try:
            if plug_in is None:
                plug_in = LoadedPlugIn(msgspec.json.decode(payload, type=TrainingSpecification), buffers)
                reply = [plug_in.model.version, plug_in.fingerprint], []
            else:
                reply = plug_in.answer_request(request, payload)
        except BaseException as error:
            failure = describe_failure(error)
        # The parent owns the payload of a reply, which may still be in a write after `close_state`.
        channel.send_message([failure, reply[0]], reply[1], SharedBuffers())
        del payload, reply


if __name__ == "__main__":
    run_child("expunge plug-in", _serve_requests)
