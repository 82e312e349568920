# The wide profile on separate machines

## The question, written before the first run

0.7.0 acknowledged one erasure in 1.6 s on 63 machines under ingest, against 0.25 s without ingest, and its wave took 8.4 s. We guessed that a fence waits behind the sums of versions
that only add records. Trees for fences, paced ingest jobs and cached replies have since landed on that guess. `fleet` has no sums and no data, and on one machine 63 real nodes share their
CPUs and have no links. So only separate machines can say **in which stage an acknowledgment and a wave now spend their time at 63 nodes**. The smallest cluster that compares with
the released figures is `wide` itself. The run is also the first use of several drivers, on which `large` depends.
