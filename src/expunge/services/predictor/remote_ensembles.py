"""Ensembles that score in a plug-in's process.

The predictor keeps the weights, in memory that it shares with that process. So an ensemble outlasts the process, and a
new one gets it without a read from the store.
"""

import itertools
import os
import weakref
from collections.abc import Callable, Mapping
from typing import IO

from expunge.models.base import Array, Inputs, Texts, TextsWithFeatures, Weights, count_inputs
from expunge.models.weight_memory import MappedWeights, create_memory_file, map_memory_file
from expunge.services.plug_ins.serving_messages import decode_array, encode_inputs
from expunge.services.plug_ins.serving_process import LOAD_TIMEOUT_SECONDS, ServingProcess

# A batch may take this long, times the factor of `TimeoutBackoff`. Each input adds SCORING_TIMEOUT_RATIO times the
# duration of the probe input. Each byte adds that duration once, which is 4 times the probe's cost of a byte.
MIN_SCORING_TIMEOUT_SECONDS = 10
SCORING_TIMEOUT_RATIO = 100

_object_ids = itertools.count()

# Returns the running process, and the duration of one call of its model. Raises PlugInUnavailableError.
ProcessGetter = Callable[[], tuple[ServingProcess, float]]


class RemoteVoter(MappedWeights):
    def __init__(self, file: IO[bytes]) -> None:
        super().__init__(map_memory_file(file))
        self.id = next(_object_ids)
        self._file = file

    def open_file(self) -> IO[bytes]:
        """The loader keeps only the files that predictors share open. Any other voter needs a copy."""
        return create_memory_file(self) if self._file.closed else os.fdopen(os.dup(self._file.fileno()), "rb")

    def send_file(self, process: ServingProcess, file: IO[bytes]) -> None:
        """`file` is a result of `open_file`, and is closed afterwards."""
        with file:
            process.add_object(self, "add_voter", self.id, file=file)


class LogitCache:
    """Names each voter's logits for one list of `input_count` inputs. The process keeps them while this lives."""

    def __init__(self, input_count: int) -> None:
        self.id = next(_object_ids)
        self.input_count = input_count


class RemoteEnsemble:
    """Its methods block, so the event loop must not call them."""

    def __init__(self, get_process: ProcessGetter, call_count: int) -> None:
        """`call_count` is the number of the model's calls for one input."""
        self.id = next(_object_ids)
        self._get_process = get_process
        self._call_count = call_count

    def send_weights(self, process: ServingProcess) -> None:
        """Make `process` hold this ensemble, unless it does."""
        raise NotImplementedError

    def compute_scores(self, inputs: Inputs, cache: LogitCache | None = None) -> Array:
        """Only a RemoteVoterEnsemble takes a `cache`."""
        process, probe_seconds = self._get_process()
        self.send_weights(process)
        if cache and cache.id not in process.object_ids:
            process.add_object(cache, "add_logit_cache", cache.id, file=None)
        input_seconds = probe_seconds * self._call_count
        texts = inputs.texts if isinstance(inputs, TextsWithFeatures) else inputs
        byte_count = int(texts.offsets[-1] - texts.offsets[0]) if isinstance(texts, Texts) else 0
        timeout_seconds = (
            MIN_SCORING_TIMEOUT_SECONDS * process.backoff.get_factor()
            + SCORING_TIMEOUT_RATIO * input_seconds * count_inputs(inputs)
            + min(input_seconds * byte_count, LOAD_TIMEOUT_SECONDS)
        )
        arguments = self.id, encode_inputs(inputs), cache and cache.id
        return decode_array(process.call_plug_in("compute_scores", *arguments, timeout_seconds=timeout_seconds))


class RemoteMeanEnsemble(RemoteEnsemble):
    """The score function of a `SummedEnsemble`."""

    def __init__(self, get_process: ProcessGetter, mean_weights: Weights) -> None:
        super().__init__(get_process, 1)
        self._file = create_memory_file(mean_weights)
        weakref.finalize(self, self._file.close)

    def __call__(self, inputs: Inputs) -> Array:
        return self.compute_scores(inputs)

    def send_weights(self, process: ServingProcess) -> None:
        if self.id not in process.object_ids:
            process.add_object(self, "add_mean_ensemble", self.id, file=self._file)


class RemoteVoterEnsemble(RemoteEnsemble):
    def __init__(self, get_process: ProcessGetter, voters: Mapping[int, RemoteVoter], selected_count: int) -> None:
        """`selected_count` is `voters_per_prediction`."""
        super().__init__(get_process, min(selected_count or len(voters), len(voters)))
        self.voter_count = len(voters)
        self._voters = voters

    def send_weights(self, process: ServingProcess) -> None:
        if self.id in process.object_ids:
            return
        for voter in self._voters.values():
            if voter.id not in process.object_ids:
                voter.send_file(process, voter.open_file())
        voter_ids = {shard_index: voter.id for shard_index, voter in self._voters.items()}
        process.add_object(self, "add_voter_ensemble", self.id, voter_ids, file=None)
