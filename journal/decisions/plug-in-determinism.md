# One score from a batched plug-in, and the PyTorch example

## Problem

`check-model` rejected ordinary batched models for differences of 5e-9, without saying how small they were. The example
avoided that by scoring one text at a time, and `up` served a rejected model without a word.

## One score

| Option | Why not |
|---|---|
| Round the final score | Two values 5e-9 apart still round differently once in 200 at six digits. P3 would fail rarely instead of often. |
| Pad every batch to a fixed size | A row's position still selects another BLAS code path, and a single request pays for the whole batch. |
| Fall back to one input a call when the check fails | An upgrade would silently cut an existing cluster's capacity. |
| Put weights and activations on a fixed-point grid (chosen) | Sums are then exact, so their order is irrelevant, and the model keeps its BLAS. |

A new cluster refuses a model that fails. An existing one must start, since it has erasures to honor, and reports the
failure in its health.

## The example's accuracy

Average precision on Jigsaw's validation split in 16 shards, one seed. `logistic` has 0.814 there, and `network` 0.771.

| Step | Best of the learning rates tried |
|---|---|
| Words and pairs, an embedding bag of width 8, row-wise AdaGrad, every head rate 0.01 | 0.754 |
| Words only; leaky slope 0.5 or 0.75 | 0.751-0.764 |
| Initial accumulators from 1e-4 to 10 | 0.723-0.759 |
| Two or three passes over each slice | 0.779-0.786 |
| One pass over the features of `subword` | 0.800 |
| The same with 200 steps a slice instead of 32, at rate 1 | 0.796 against 0.789 |
| Bias rates of 0.2 and 1, output weights still 0.01 (chosen) | 0.832, and F1 0.72 at threshold 0.5 |

Three wrong guesses came first: the activation, the accumulator and the batch size. The cause was the biases. At rate 0.01
they could not reach the class balance, so common features carried it. That explanation was not tested separately.
