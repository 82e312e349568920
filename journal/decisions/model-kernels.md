# The training kernel

Featurizing and training is the floor of wave recovery. Earlier prototypes featurized 1.9 to 2.7 million records a second
and trained 3.3 to 5.8 million, in two passes. The kernel must also give the same bits on every CPU.

## Design

- Texts go through in 4 KiB blocks, and features never leave the L1 cache. One pass copies texts 128 bytes at a time, one
  lowercases 64 bytes at a time and turns token edges into a bit mask, and one hashes each token with two 8-byte loads. No
  branch depends on a word's length below 17 bytes. The vector code is generic LLVM IR, so it needs no C and no particular CPU.
- A text with other characters is first rewritten through a fixed table, and then takes the same path.
- A weight and its accumulator share a cache line. The step size uses the integer estimate of the inverse square root.
- The sigmoid is a Padé approximant that shares its one division with the logistic function.

## Measurements

300,000 shuffled synthetic messages (81 bytes, about 13 words), one core of a 2.6 GHz EPYC virtual machine whose other
cores were busy. Variants ran alternately in one process, 40 times each. Nanoseconds per record:

| Variant | Best | Median | Worst |
|---|---|---|---|
| As committed | 116 | 193 | 260 |
| Without prefetching weights | 121 | 221 | 431 |
| Without prefetching the next block of text | 123 | 198 | 241 |
| With an exact square root and division | 154 | 207 | 261 |

The best run is 8.6 million records a second, of which featurizing takes about 50 ns. A first comparison in separate
processes showed no gain from prefetching weights, because the load varied more than the effect. Separate weight and
accumulator arrays, and a byte-at-a-time tokenizer, were not built for comparison.

Roofline, estimated from the assembly since the machine has no performance counters: featurizing is about 600 instructions a
record, and training about as many. At four instructions a cycle and 2.6 GHz that is 115 ns, so the kernel is bound by instruction
count and not by memory. What remains is to execute fewer: cached features would save the 50 ns at the cost of 100 bytes a record.

## Compilation

- With lazy compilation, Numba built `featurize_block` again for a literal 0 and for each mix of read-only and writable
  arrays, and the first prediction after training stalled for 2 s. Kernels now have explicit read-only signatures and compile
  at import: 6.7 s cold for the logistic model, 3.6 s of which is Python importing without bytecode files, and 3 s more for the network.
- The assembly showed reference count calls for every block and every text beyond ASCII. Kernels that allocate nothing now
  compile without the runtime. Its gain alone was below the noise.
- Numba's cache ignores changes to callees in other files. One large file would avoid that, and overriding the source stamp
  needs private attributes. The decorator puts a digest of the whole `kernels` package in the cache file's name instead.

## Plug-ins

The conformance suite rejected the first PyTorch example: with identical weights and inputs, `hidden @ weights` gave other
logits once the weights were views of a serialized buffer. An elementwise product and a sum passed, which points to BLAS
choosing its code by alignment. Two predictors could otherwise have given two scores for one version.
