"""What one slot has, and which ensembles it can train. The leader assigns jobs by it."""

import time

from msgspec.structs import replace

from expunge.catalog import EnsembleDefinition, SlotResources, get_required_resources
from expunge.config import ProcessSettings
from expunge.errors import InvalidInputError
from expunge.protocol import Job

# A slot whose model was missing or differed from the pin gets a job again after this long, which loads it again.
REFUSAL_SECONDS = 30


class Slot:
    def __init__(self, settings: ProcessSettings) -> None:
        training = settings.config.training
        has_gpu = training.get_slot_device(settings.process_index) != "cpu"
        self._resources = SlotResources("cuda" if has_gpu else "cpu", training.threads_per_slot)
        self._refusal_end_times: dict[int, float] = {}

    def get_resources(self) -> SlotResources:
        now = time.monotonic()
        self._refusal_end_times = {key: end for key, end in self._refusal_end_times.items() if now < end}
        return replace(self._resources, refused_ensemble_ids=frozenset(self._refusal_end_times))

    def refuse_ensemble(self, ensemble_id: int) -> None:
        self._refusal_end_times[ensemble_id] = time.monotonic() + REFUSAL_SECONDS

    def is_sufficient(self, ensemble: EnsembleDefinition) -> bool:
        return self._resources.satisfies(get_required_resources(ensemble.specification))

    def check_job(self, job: Job) -> None:
        """The leader assigns a job to an insufficient slot only if it knows no other that could run it."""
        if self.is_sufficient(job.ensemble):
            return
        model = job.ensemble.specification.model
        needs = f'device "{model.device}" and {model.thread_count} thread(s), which ensemble {job.ensemble.name} needs'
        advice = "Set [training] devices and threads_per_slot on a node"
        if job.kind == "audit":
            raise InvalidInputError(f"no node has a slot with {needs}, and a worker cannot audit. {advice}")
        raise InvalidInputError(f"no slot has {needs}. {advice}, or start a worker with --device and --threads")
