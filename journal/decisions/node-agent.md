# The node agent, and the leader's fan-out

## Problem

In 0.7.0 the leader answers every trainer, predictor, store and gateway itself. With stand-ins for 200 nodes (`benchmarks/fleet.py`) it
spent half of its time encoding the same replies again, sent 170 MB/s, took 20 s for an acknowledgment, and lost its leadership.

## Roofline

One exchange of messages costs the leader about 60 us in Python: a read, a decode, a future, an encode and a write. A third of a core therefore
carries about 5,500 exchanges a second, which is 27 for each of 200 nodes. Directly connected, the fleet's 2,600 trainers and predictors need
5,200 a second for their heartbeats alone, and each version costs 3,000 more. So messages must be by node, and not by process.
