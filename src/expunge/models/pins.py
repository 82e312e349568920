"""Compares the fingerprint of a process with the pins of its ensemble. The leader uses this too, so it needs no model.

The first fingerprint of a role becomes that role's pin. No later process replaces it, so a process with other files or
libraries stops only itself. Floats may differ between the trainers' hardware and the predictors', so the two pins share
only the digests of files.
"""

import numpy as np
from msgspec.structs import replace

from expunge.catalog import EnsembleDefinition, ModelFingerprint, PinRole


def get_pin(ensemble: EnsembleDefinition, role: PinRole) -> ModelFingerprint | None:
    return ensemble.training_pin if role == "training" else ensemble.serving_pin


def add_pin(ensemble: EnsembleDefinition, role: PinRole, fingerprint: ModelFingerprint) -> EnsembleDefinition:
    """Return `ensemble` with what its pin lacks of `fingerprint`, or unchanged if `fingerprint` contradicts a pin."""
    if find_pin_error(ensemble, role, fingerprint):
        return ensemble
    pin = get_pin(ensemble, role) or fingerprint
    if has_unpinned_results(ensemble, role, fingerprint):
        pin = replace(pin, probe_logits=fingerprint.probe_logits, state_digest=fingerprint.state_digest)
    if _is_state_digest_superseded(pin, fingerprint):
        pin = replace(pin, state_digest=fingerprint.state_digest, has_deterministic_kernels=True)
    # A plug-in may declare further files without a new version.
    pin = replace(pin, file_digests=tuple(sorted({*pin.file_digests, *fingerprint.file_digests})))
    return replace(ensemble, training_pin=pin) if role == "training" else replace(ensemble, serving_pin=pin)


def has_unpinned_results(ensemble: EnsembleDefinition, role: PinRole, fingerprint: ModelFingerprint) -> bool:
    """Return whether `fingerprint` has a result that the pin's process could not repeat, and so left empty.

    An empty result matches every process. A plug-in that fails its checks may repeat one only by chance.
    """
    if (pin := get_pin(ensemble, role)) is None or ensemble.check_error:
        return False
    has_new_logits = bool(fingerprint.probe_logits and not pin.probe_logits)
    return has_new_logits or bool(fingerprint.state_digest and not pin.state_digest)


def find_pin_error(ensemble: EnsembleDefinition, role: PinRole, fingerprint: ModelFingerprint) -> str | None:
    """Return why a process with `fingerprint` must not act in `role`, or None if no pin contradicts it."""
    pins = [pin for pin in (ensemble.training_pin, ensemble.serving_pin) if pin]
    file_digests = dict(fingerprint.file_digests)
    for name, digest in (item for pin in pins for item in pin.file_digests):
        if file_digests.get(name, digest) != digest:
            return (
                f"model_files[{name!r}] has SHA-256 {file_digests[name].hex()}, and ensemble {ensemble.name} is pinned"
                f" to {digest.hex()}. Restore the file, or create an ensemble for the new one"
            )
    pin = get_pin(ensemble, role)
    if pin is None or (difference := _describe_probe_difference(ensemble, pin, fingerprint)) is None:
        return None
    if pin.environment == fingerprint.environment:
        advice = "Restore the code and the files that the plug-in loads, or create an ensemble for the new ones"
    else:
        advice = f"The pin is from [{pin.environment}], and this process runs on [{fingerprint.environment}]"
    return f"the plug-in differs from the pin of ensemble {ensemble.name}: {difference}. {advice}"


def _describe_probe_difference(
    ensemble: EnsembleDefinition, pin: ModelFingerprint, fingerprint: ModelFingerprint
) -> str | None:
    if pin.probe_logits not in (b"", fingerprint.probe_logits):
        if len(pin.probe_logits) != len(fingerprint.probe_logits):
            return "two runs give the probe inputs different logits"
        expected, actual = (np.frombuffer(item.probe_logits, "<f8") for item in (pin, fingerprint))
        with np.errstate(invalid="ignore"):
            return f"the logits of the probe inputs differ by up to {np.fmax.reduce(np.abs(actual - expected)):.2g}"
    # A plug-in that fails the conformance checks may have another initial state in each process.
    if ensemble.check_error or _is_state_digest_superseded(pin, fingerprint):
        return None
    if pin.state_digest not in (b"", fingerprint.state_digest):
        return "the probe inputs differ in their results from the initial state"
    return None


def _is_state_digest_superseded(pin: ModelFingerprint, fingerprint: ModelFingerprint) -> bool:
    """Return whether `pin` has the state of kernels that add in the order of their threads, which no trainer uses."""
    return fingerprint.has_deterministic_kernels and not pin.has_deterministic_kernels
