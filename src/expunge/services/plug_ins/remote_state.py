"""A TrainingState whose arrays are in a plug-in's process."""

from collections.abc import Iterable, Sequence
from typing import Any

from expunge.errors import ExpungeError
from expunge.models.base import pack_records
from expunge.models.weights import Buffer, list_encoded_parts
from expunge.services.plug_ins.channel import SharedBuffers
from expunge.services.plug_ins.process import LoadedModel, PlugInError, PlugInProcess
from expunge.training.objects import Data
from expunge.training.slice_training import SlicePart, join_parts
from expunge.training.training_state import EncodedCheckpoint, ExportedModel


class RemoteTrainingState:
    def __init__(self, process: PlugInProcess, model: LoadedModel, buffers: SharedBuffers) -> None:
        self.model_version = model.version
        self.environment = model.fingerprint.environment
        self._process = process
        self._buffers = buffers

    def apply_checkpoint(self, data: Data, is_full: bool) -> None:
        self._call("apply_checkpoint", is_full, parts=[data])

    def start_checkpoints(self) -> int:
        return int(self._call("start_checkpoints")[0])

    def train_parts(self, parts: Iterable[SlicePart]) -> int:
        record_count = 0
        for buffer in join_parts(parts):
            if buffer.has_labeled_records():
                self._call("train_records", parts=list_encoded_parts(pack_records(*buffer.get_records())))
            record_count += buffer.record_count
            del buffer  # Otherwise it stays in memory while the next one fills.
        return record_count

    def encode_checkpoint(self, max_size_ratio: int, earlier_delta_bytes: int) -> EncodedCheckpoint:
        is_full, data = self._call("encode_checkpoint", max_size_ratio, earlier_delta_bytes)
        return EncodedCheckpoint([data], is_full, is_copy=True)

    def export_model(self) -> ExportedModel:
        fields, data = self._call("export_model")
        return ExportedModel([data], *fields)

    def compute_weights_digest(self) -> bytes:
        return bytes(self._call("compute_weights_digest")[0])

    def find_model_error(self, model_data: Data) -> str | None:
        error: str | None = self._call("find_model_error", parts=[model_data])[0]
        return error

    def verify_model(self) -> None:
        """A failure ends the process. The next process is compared with the pin."""
        try:
            self._call("verify_model")
        except ExpungeError as error:
            self._process.close()
            raise PlugInError(str(error)) from None

    def close(self) -> None:
        if self._process.is_running():
            self._call("close_state")

    def _call(self, *request: object, parts: Sequence[Buffer] = ()) -> tuple[Any, memoryview]:
        return self._process.call(list(request), parts, self._buffers)
