"""The program of the process that scores one plug-in ensemble for one predictor, or describes it for a reducer.

Each message on the standard input is a socket, on which a new thread answers one request at a time. So the load of a
version waits for no prediction. A request is `[name, has_file, *arguments]`, and the descriptor of a sealed memory file
follows it if `has_file`. A reply is `[failure, result]`. The parent names each voter and each ensemble with an id.
"""

import gc
import os
import socket
import threading
import time
from typing import IO, Any

import msgspec

from expunge.config import TrainingSpecification
from expunge.errors import InvalidInputError
from expunge.models.base import Array, Inputs, Model
from expunge.models.ensemble import compile_scoring_kernels, create_fusion
from expunge.models.fused_ensemble import ScoreFunction
from expunge.models.linear_fusion import LinearFusion, create_mean_score_function
from expunge.models.registry import load_model
from expunge.models.validation import create_probe_input
from expunge.models.voter_ensemble import VoterEnsemble
from expunge.models.weight_memory import MappedWeights, map_memory_file
from expunge.models.weights import decode_weights, encode_weights
from expunge.services.plug_ins.change_monitor import ChangeMonitor, ModelChangedError
from expunge.services.plug_ins.channel import Channel, SharedBuffers
from expunge.services.plug_ins.child_main import describe_failure, run_child, serve_channel
from expunge.services.plug_ins.process import Failure
from expunge.services.plug_ins.serving_messages import ModelDescription, ServingState, decode_inputs, encode_array


class ServedPlugIn:
    """`load_model` comes first. `start_serving` sets the other attributes, and precedes all further requests."""

    _specification: TrainingSpecification
    _model: Model
    _monitor: ChangeMonitor
    _empty_ensemble: VoterEnsemble

    def __init__(self) -> None:
        self._voters: dict[int, MappedWeights] = {}
        self._score_functions: dict[int, ScoreFunction] = {}
        # Each with its voters' ids by shard index.
        self._voter_ensembles: dict[int, tuple[VoterEnsemble, dict[int, int]]] = {}
        # Each has the logits of one list of inputs, by voter id.
        self._logit_caches: dict[int, dict[int, Array]] = {}

    def answer_request(self, request: list[Any], file: IO[bytes] | None) -> object:
        match request:
            case ["compute_scores", ensemble_id, encoded_inputs, None]:
                compute_scores, inputs = self._score_functions[ensemble_id], decode_inputs(encoded_inputs)
                return encode_array(self._monitor.run_call(lambda: compute_scores(inputs)))
            case ["compute_scores", ensemble_id, encoded_inputs, cache_id]:
                inputs = decode_inputs(encoded_inputs)
                # The monitor may repeat the call, and only the logits of its last run are valid.
                scores, self._logit_caches[cache_id] = self._monitor.run_call(
                    lambda: self._score_cached(ensemble_id, inputs, cache_id)
                )
                return encode_array(scores)
            case ["add_logit_cache", cache_id]:
                self._logit_caches[cache_id] = {}
            case ["load_model", specification]:
                return self._load_model(msgspec.json.decode(specification, type=TrainingSpecification))
            case ["start_serving"]:
                return self._start_serving()
            case ["add_voter", voter_id] if file:
                self._voters[voter_id] = self._empty_ensemble.map_voter(file)
            case ["add_voter_ensemble", ensemble_id, voter_ids]:
                voters = {shard_index: self._voters[voter_id] for shard_index, voter_id in voter_ids.items()}
                ensemble = self._empty_ensemble.replace_voters(voters)
                self._score_functions[ensemble_id] = ensemble.compute_scores
                self._voter_ensembles[ensemble_id] = ensemble, voter_ids
            case ["add_mean_ensemble", ensemble_id] if file:
                weights = map_memory_file(file)
                function = self._monitor.run_call(lambda: create_mean_score_function(self._model, weights))
                self._score_functions[ensemble_id] = function
            case ["release_objects", object_ids]:
                for object_id in object_ids:
                    for objects in (self._voters, self._score_functions, self._voter_ensembles, self._logit_caches):
                        objects.pop(object_id, None)
                gc.collect()  # A plug-in's reference cycles may hold the weights too (P8).
            case ["verify_model"]:
                self._monitor.verify_model()
            case ["verify_files"]:
                self._monitor.verify_files()
            case ["ping"]:
                pass
            case _:
                raise InvalidInputError(f"unknown request {request[0]!r}")
        return None

    def _score_cached(self, ensemble_id: int, inputs: Inputs, cache_id: int) -> tuple[Array, dict[int, Array]]:
        """Return the scores and the next content of the cache.

        P2: a voter id names one model, so only the logits of this ensemble's own voters are used.
        """
        (ensemble, voter_ids), cache = self._voter_ensembles[ensemble_id], self._logit_caches[cache_id]
        logits = {shard_index: cache[voter_id] for shard_index, voter_id in voter_ids.items() if voter_id in cache}
        scores = ensemble.compute_scores(inputs, logits)
        return scores, {voter_ids[shard_index]: values for shard_index, values in logits.items()}

    def _load_model(self, specification: TrainingSpecification) -> ModelDescription:
        model = load_model(specification, "serving")
        self._specification, self._model = specification, model
        self._fusion = fusion = create_fusion(specification, model)
        if isinstance(fusion, LinearFusion):
            return ModelDescription(model.version, fusion.layout, None)
        class_path = f"{type(model).__module__}:{type(model).__name__}" if fusion else None
        return ModelDescription(model.version, None, class_path)

    def _start_serving(self) -> ServingState:
        specification, model = self._specification, self._model
        compile_scoring_kernels(specification, model)
        self._monitor = ChangeMonitor(specification, model)
        if self._fusion is None:
            self._empty_ensemble = VoterEnsemble.create_empty(model, specification.ensemble)
        weights = decode_weights(encode_weights(model.export_weights(model.create_state())))
        start_time = time.perf_counter()
        model.compute_logits(weights, create_probe_input(specification.ensemble))
        probe_seconds = time.perf_counter() - start_time
        # A full collection would otherwise visit every object of the plug-in's libraries, and stall all requests.
        gc.collect()
        gc.freeze()
        return ServingState(self._monitor.fingerprint, probe_seconds)

    def serve_requests(self, channel: Channel) -> None:
        buffers = SharedBuffers()
        while True:
            channel.send_message(self._receive_and_answer(channel, buffers), [], buffers)

    def _receive_and_answer(self, channel: Channel, buffers: SharedBuffers) -> tuple[Failure | None, object]:
        (name, has_file, *arguments), _ = channel.receive_message(buffers)
        file = os.fdopen(channel.receive_descriptor(), "rb") if has_file else None
        try:
            return None, self.answer_request([name, *arguments], file)
        except BaseException as error:  # The panic of a Rust library is no Exception.
            if name == "compute_scores" and not isinstance(error, ModelChangedError):
                # Any message may quote an input. A stack would take longer than the call, and read source files.
                return Failure(type(error).__name__, None, ""), None
            return describe_failure(error), None
        finally:
            if file:
                file.close()


def _accept_channels(control_channel: Channel) -> None:
    plug_in = ServedPlugIn()
    while True:
        channel = Channel(socket.socket(fileno=control_channel.receive_descriptor()))
        threading.Thread(target=serve_channel, args=(plug_in.serve_requests, channel), daemon=True).start()


if __name__ == "__main__":
    run_child("expunge plug-in server", _accept_channels)
