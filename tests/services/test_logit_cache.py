"""A call that the change monitor repeats must not use the logits of its first run (P3)."""

from types import SimpleNamespace

import numpy as np

from expunge.services.plug_ins import serving_child


def test_repeated_call_calls_its_voters_again(monkeypatch):
    monkeypatch.setattr(serving_child, "decode_inputs", lambda inputs: inputs)
    monkeypatch.setattr(serving_child, "encode_array", lambda scores: scores.tolist())
    # A declared file is replaced during the first run, and restored before the second.
    file_values = iter([-1.0, 1.0])

    def compute_scores(inputs, logits):
        if 0 not in logits:
            logits[0] = np.array([next(file_values)])
        return logits[0]

    plug_in = serving_child.ServedPlugIn()
    plug_in._monitor = SimpleNamespace(run_call=lambda call: [call(), call()][1])
    plug_in._voter_ensembles[1] = SimpleNamespace(compute_scores=compute_scores), {0: 7}
    plug_in.answer_request(["add_logit_cache", 2], None)
    # The second request uses the cache, since `file_values` has no third value.
    assert [plug_in.answer_request(["compute_scores", 1, ["text"], 2], None) for _ in range(2)] == [[1.0], [1.0]]
