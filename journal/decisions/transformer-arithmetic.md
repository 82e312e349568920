# The transformer's arithmetic

As a plug-in, a transformer ran on PyTorch, whose bits depend on the CPU model, the thread count and the batch. A cluster's machines differ, so either the pin
excludes some of them or P3 and P5 fail. It was also slow. Figures are for all-MiniLM-L6-v2 on Jigsaw's texts, of 46 tokens on average.

## Rooflines

The matrices have 10.6 million weights: 21.2 million operations for a token forward, and 44.2 million in training at rank 64, which needs no gradient of the base.

| Unit | Peak | Forward | Training |
|---|---|---|---|
| A core's float32 (Emerald Rapids, no bfloat16 or AMX in this virtual machine) | A quarter of the next row | 190 texts/s | 90 records/s |
| Its VNNI, measured in a loop of `vpdpbusd` | 730 billion a second | 29 µs a token, 750 texts/s | 61 µs, 360 records/s |
| An H200's bfloat16, by its data sheet | 989 trillion | | 20% is 97,000 records/s |

So no float32 code reaches twice a batched Hugging Face pipeline with any margin, and integers can.

## Options

| Option | One score in any batch | Same bits on every CPU | Why not |
|---|---|---|---|
| PyTorch in float32, in buckets of a fixed shape | On one CPU, by observation | No | The roofline, and padding |
| ONNX Runtime's dynamic int8 | No: its scale spans the batch, and every score changed | No | It cannot train, and one text a call is slower |
| Exact integers from PyTorch's operators | Yes | By design | A prototype was no faster than float32, since each elementwise step is a pass over memory |
| **Numba kernels, int8 with a scale for each token** | Yes | Yes | It costs 1,000 lines of kernels, and a list of supported architectures |

The last was built. It also takes PyTorch out of predictors and CPU trainers. The kernels compile in 8 s. The digest of a training run is the same with
VNNI, with AVX2 and on the generic x86-64 target. They use explicit fused multiply-adds, unlike the linear kernels, because those are correctly rounded too, and halve the float32 work.

## Decisions within it

- **A sparse `A`.** With a Gaussian `A` of rank 32, LoRA's own products in float32 would add 57% to the integer work. With one entry in each row, the fold is one multiply-add for each
  weight, a projection is one for each input, and only `B`'s gradient grows with the rank.
- **Fold before each step.** It costs 12 ms, or 7% of a step of 1,024 tokens. An update below one quantum is not lost, since `B` stays in float32, and the base's
  fractional parts dither it. Training then sees the rounding that serving will have.
- **The adapter's gradient in int8.** In float32 it took 13.7 µs a token at rank 32, and would take four times that at 128. In integers, packing included, it takes 9.6 µs at 32
  and 23 µs at 128, on a core that was 15% slower. The gradient's error against Hugging Face's autograd rose from 3-13% to 5-15% of each adapter's norm.
- **A chunk keeps its gradient's factors,** and they are multiplied for one matrix at a time. A whole gradient for each chunk would move 16 MB at rank 64.
- **Prefetching a tile's output** before its loop took 7 to 10% off the products, relative to the other kernels, in three alternating rounds.
- **Huge pages** (`arena.py`) and **chunks of 512 tokens** made no difference that three rounds could resolve on the busy machine. The first stayed, and the second did not.

## Profile

Microseconds for each token, on a core of a moderately busy machine, at rank 32 with Adam:

| | Products | Attention | Quantizing, GELU | Norms | Fold | Adapter's gradient | Tokenizer | Python and others | Sum |
|---|---|---|---|---|---|---|---|---|---|
| Forward, in batches | 38.5 | 6.5 | 4.4 | 3.0 | | | 2.1 | 2.9 | 57 |
| Training, before the last three changes | 90 | 26 | 17.5 | 10 | 12.5 | 13.7 | 2.4 | 12 | 184 |

The products run at 75% of the peak forward, and the whole forward pass at 51%. Training is at a third: it saves 86 KB of activations for each token, which with
21 MB of matrices exceeds the core's cache of 2 MB. Not tried: saved activations in 16 bits, attention in int8, and AMX or Arm's dot products, which this machine lacks.

## The error of int8

Relative error of the mean token, after subtracting the mean over texts, and of the gradient at three depths. Simulated in PyTorch on six texts:

| Base | As built | With a Hadamard rotation of 16 | Only the backward pass in int8: gradient |
|---|---|---|---|
| MiniLM | 0.054; 0.01-0.04 | 0.035; 0.01-0.02 | 0.00-0.02 |
| bert-base-uncased | 0.096; 0.26-0.28 | 0.050; 0.10-0.14 | 0.02-0.04 |
| roberta-base | 0.26; 0.49-1.0 | 0.15; 0.48-1.0 | 0.02-0.09 |

- **Wrong guess:** that RoBERTa's gradient was lost to outliers in the backward pass. Any rounding in the *forward* pass changes it as much, even of the weights alone,
  and the rotation does not help. The exact gradient of the untrained model is just that sensitive.
- The rotation would cost about 8%, and was left out. It is the first thing to try for larger bases.
- Larger bases do train. With Adam at rank 32, an untuned rate and 3,000 records, average precision on 2,000 was 0.898 for MiniLM, 0.902 for DistilBERT, 0.911 for BERT and 0.890 for RoBERTa.
  What they lose against float32 was not measured.

## Against the peers

[The figures](../../docs/reference/transformer-figures.md) give 3.3 to 4.1 times the pipeline's best median, 1.7 to 2.1 times that of ONNX Runtime's int8, and in training 3.5 times
a tuned PEFT loop and 8 times a plain one. An earlier single round gave 2.5 to 4.2 times the pipeline, and 2.5 times the tuned loop, on a machine whose load changed during it.

## The GPU

**Nothing ran on a GPU,** since none could be had. Seven requests for an H200 over 90 minutes got no machine either, nor did six more on the day of the release. A trainer that has never run cannot promise identical bits, on which exact forgetting's audit depends, so **it was removed**, and `transformer`
refuses `device = "cuda"`. Commit 8bf72f01 has it: `cuda_*.py`, `test_cuda_step.py` and `benchmarks/transformer_gpu.py`. Slots keep their devices, for plug-ins. What is known of it:

- Every kernel compiles for sm_90 with Triton 3.6, and in the interpreter a step's gradient is within 1% of the CPU's on a small random encoder. The CUDA graph, the streams and bfloat16 never ran.
- The estimate for steps of 8,192 tokens is 14 ns of products for each token and layer, 12 ns for 41 KB of other traffic, 6 ns of attention and 6 ns of launches: about 200 TFLOP/s, just 20%.
  At the default of 1,024 tokens, the 130 launches of a step dominate.
- One core tokenizes 10,000 texts a second, so the host needs about ten to keep up. It tokenizes the next block of a slice while the GPU trains.
- Attention works on blocks of tokens with a mask, not on texts, so the grid is fixed for the graph however many texts a step has.
- Muon's products first used `tf32x3`, which needed 393 KB of shared memory at rank 128, and then `ieee`, which took 44 s to compile at rank 64. They use `bf16x3`.
- The block sizes in `cuda_step.py` are guesses. `benchmarks/transformer_gpu.py` is the first thing to run. It has run only with the CPU's trainer in place of the GPU's.
- With the locked NumPy, Triton 3.6's interpreter fails on a loop whose bounds were loaded from memory ("only 0-dimensional arrays can be converted"), so the test of the kernels no longer ran there.
