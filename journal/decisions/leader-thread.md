# The leader's thread

## Problem

On 48 machines the leader used 74% of a core on an ordinary day. `benchmarks/fleet.py --profile large`, which has that shape with stand-ins, shows the same on five CPUs: 0.87 cores, and a wave of 6.4 s of which
the leader computes for 5.5 s. So the leader's thread bounds the wave before any trainer does.

## Roofline

The wave's 4,096 jobs of 0.1 s on 240 slots take 1.7 s, and the admission and the last version 0.6 s. To keep up, the leader may spend 0.4 ms on a job, with its messages. It spent 1.3 ms.
