# A first pin with empty logits turned their comparison off for ever

If the first predictor could not repeat its probes, any later plug-in matched the pin (PN1, P3).

Status: fixed.

## Found by

The independent, model-run test of stated limits.

## How it showed

A file changed, one predictor restarted, and one version had two scores.

## Cause

A result that a process cannot repeat is pinned as empty, and no later process filled it.

## Fix

The next process that can repeat the result pins it, unless the plug-in has failed its checks. From cluster version 2 on, that process serves no version whose pin still lacks it.
The earlier processes then differ from the pin, and are replaced. This also completes the pins that 0.8.0 has stored.

## Cost

Processes that differ from the completed pin are replaced, and a version waits for that pin.

## Tests

- `tests/models/test_pins.py::test_result_that_the_first_process_could_not_repeat_is_pinned_by_the_next`
- `tests/services/test_predictor_plug_ins.py::test_version_whose_pin_has_empty_logits_is_not_served_before_they_are_pinned`
