# A Rust panic in a plug-in ended every predictor

An input on which `tokenizers` panicked got no reply, or ended the predictor (MO7, P4).

Status: fixed.

## Found by

The independent, model-run test of models and plug-ins.

## How it showed

One SDK call with such a text ended three of three predictors.

## Cause

`PanicException` is a BaseException, and the scorer caught only Exception.

## Fix

A plug-in scores in [a child process of its own](../decisions/plug-in-serving-processes.md), which reports any BaseException as the failure of that call.

## Cost

That of [the child process](../decisions/plug-in-serving-processes.md#cost).

## Tests

- `tests/services/test_predictor_plug_ins.py::test_panic_fails_only_its_own_request`
