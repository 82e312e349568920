# The PyTorch adapter

A trial with MiniLM as a plug-in forgot exactly, but its author had to rewrite BERT's forward pass as a function, drop dropout and map Adam's state by hand. The `Model`
protocol keeps all state in arrays outside the model, and a module keeps it in `self`.

## The interface

| Option | Outcome |
|---|---|
| `torch.func.functional_call` on one module | Rejected. It swaps the module's tensors during the call, so two threads of a predictor would see each other's weights |
| The user subclasses `nn.Module`, with `training_step`, as in Lightning | Rejected. The user would own the loop's order of operations, and the tokenizer would be copied with the module |
| **A class that creates the module, its inputs and its optimizer** | Built. The module is unchanged, so a stock Hugging Face model with PEFT needs three short methods |

The adapter is an ordinary implementation of `Model`, so the checks, pins, checkpoints and audits apply to it without an exception.

- **No generator's state is checkpointed.** Each slice seeds the generators from the ensemble's seed and the step count. All shards therefore draw the same dropout masks,
  on different records. A CUDA generator's state would have made a checkpoint depend on the device.
- **The optimizer is created for each slice, and always loads its state.** `load_state_dict` casts and moves tensors. A straight run passes through it as often as a resumed one, so they cannot differ.
  The first step adds arrays to the state, which makes the first checkpoint a full one.
- **A prediction scores one input in each call.** Batching changed 81 of 120 logits in the trial, and one text at a time cost 1.08 times as much on a CPU. Buckets of a fixed shape would need the
  adapter to understand the user's padding.

## A module changes itself

The first version kept one module for training and one for each version, with the frozen parameters shared. An independent test found three wrong answers that `check-model` passed:

| Module | Effect |
|---|---|
| A frozen `nn.Embedding(max_norm=1)` | Its forward pass writes to the shared weight. One text got two scores |
| A non-persistent buffer that changes only on a long input, like a rotary cache | One shard's records changed another shard's digest, and a request changed later scores |
| An integer buffer that the forward pass reads | It trained, and predictions used its initial value |

The wrong guess was that the checks would catch state in a module. They catch state that always changes, and not state that a rare input changes.

The rule now: only copies are called. A slice gets a new copy. In predictions, the `_version` counters of all tensors, and the contents of all attributes and containers, are compared after each input, and a changed copy is discarded. The result of
that input is still right, since it started from an unchanged copy. Raising an error was the alternative, but it would refuse stock models with such a cache. The copies share the frozen parameters, because 90 MB for each slice and
each thread would cost more than a small slice, so a change of one is an error. With `mean_weights`, an integer buffer that trains is refused, except a batch norm's count.

A write through `.data` bypasses the counter, so the template's tensors are [hashed after each job](../bugs/models-data-write-keeps-erased-user.md). A hash after each input would cost more than the forward pass.

## Mean weights

`mean_weights` is the fusion that linear plug-ins already had, without the claim of linearity, so the sums, checksums and reducers did not change. `fold_weights` returns a function, and not folded arrays,
so that a model can keep packed or quantized forms. It may differ from `compute_logits` by rounding, because merging LoRA does. Equality would have forced a full copy of the base into each validation and probe of each job.
The serving pin covers the folded path.

The checks train 25 times. With 518 records, the PEFT example would take about six minutes, so a model with a base gets 55. `check-model` then took 53 s for the example and 24 s for `transformer`, on a busy machine.
