# Targets of 0.9.0, and their figures

The main job is to erase users from a live classifier while it keeps answering. **Wave recovery** is the time from a wave's first request until all of it is
acknowledged and `retrained`, under load, for the worst of three shapes: new, adjacent and uniform accounts. A run counts only if every check passes, which includes a 200 for each prediction within 1 s and two attempts.
The earlier goals, with those for models, operation and pipelines, are in the entries for [0.2.0](decisions/goals-0.2.0.md), [0.3.0](decisions/goals-0.3.0.md) and [0.8.0](decisions/goals-0.8.0.md).

| Measure | 0.8.0 | Target | Now |
|---|---|---|---|
| **Wave recovery, large** | 8.6 s, with three attempts | **5 s** | **Missed: 8.6 s** (6.2 new, 7.5 uniform), in one run that does not count, because four stalled drivers had predictions of up to 1.6 s. Its limit is 1.6 s ([run](decisions/large-runs.md#the-eighth-run), [what stands in the way](decisions/large-time-breakdown.md#what-stands-in-the-way)) |
| The same shape with a fifth of the records, alternately on the same machines | 6.1, 9.7 and 6.5 s | 0.6 of that | **Missed: 0.77.** 5.3, 5.0 and 4.9 s, for uniform and new accounts ([entry](decisions/alternating-waves.md)) |
| Its admission | 0.9 s | 0.4 s | **Missed:** 0.57, 0.75 and 1.44 s at large; 0.46 to 0.49 s with a fifth of the records |
| Its end, from the last job to the acknowledgment | 2.0 s | 0.6 s | **Missed:** 1.8 to 2.0 s at large; 1.3 to 1.6 s with a fifth of the records |
| A job's CPU time, with its trainer's and the stores', over its kernel's | 3 | 1.6 | **Missed:** 2.9 at large, and 2.2 on one machine without TLS ([entry](decisions/job-fixed-costs.md)) |
| The large wave, with the leader's zone lost in it | 13.1 s, in no valid run | 9 s | **Not measured** at full size. 8.9 s with a fifth of the records, in no valid run ([entry](decisions/scale-check-0.9.0.md)) |
| Production | 4.3 s | 2.5 s | **Not measured** |
| Fleet: wave; acknowledgment p50; the leader's CPU in a wave | 2.8-3.4 s; 0.39-0.44 s; 0.97-0.98 cores | 2 s; 0.3 s; half a core | **Missed, with no gain:** 2.8-3.3 s; 0.40-0.50 s; 0.96-0.98 cores. The leader's thread is saturated, and [its profile is flat](decisions/routine-iterations.md) |
| Medium, uniform | 1.33-1.40 s | 0.9 s | **Missed, with no gain:** 1.29-1.84 s, [beside 1.35-1.59 s for 0.8.0](decisions/cost-of-fixes-0.9.0.md). With 128 shards the time is that of [the jobs](decisions/job-fixed-costs.md) |
| One erasure acknowledged at large, p50: quiet; in a wave | 0.6-0.75 s; 1.6-1.9 s | 0.15 s; 0.5 s | **Missed:** 0.8-1.4 s; 1.2-2.2 s. The longest steps are the slowest predictor's lease and the report ([entry](decisions/acknowledgment-queues.md)) |
| At large under load, from the start of all nodes until half of the predictors answer | Never | 20 s | **Met** on 45 machines with a fifth of the records: 13.3, 10.7 and 10.8 s ([entry](decisions/scale-check-0.9.0.md)). 23 s if every model is lost ([bug](bugs/serving-cold-start-takes-a-minute.md)) |
| There, 503s from the other zones' predictors while a zone leaves and returns | Up to 7.5% | None | **Met** in that run: 0 of 39,239 |

Each change's own gain is in its entry: [the admission](decisions/one-append.md), [job messages](decisions/job-messages.md), [pipelines](decisions/balanced-pipelines.md), [a job's costs](decisions/job-fixed-costs.md),
[results](decisions/results-in-parts.md), [the last version](decisions/wave-end.md), [the last sum](decisions/last-sum.md) and [routine iterations](decisions/routine-iterations.md). Those are from one machine or from models, and only their total was timed on separate machines.

## The runs of fleet and medium

8f2f5636 and 544dffb6 ran alternately, three times each, on 32 otherwise idle cores, each with its own harness. All passed their checks. The commands are `fleet.py --profile fleet --waves 500000 --idle-seconds 0 --tokenless-seconds 0`
and `wave_recovery.py --profile medium --shapes new uniform`.

| | 0.8.0 | 0.9.0 |
|---|---|---|
| Fleet: wave, s | 3.40, 2.92, 2.84 | 2.83, 2.86, 3.26 |
| Fleet: the leader's cores outside the wave | 0.94, 0.95, 0.92 | 0.87, 0.88, 0.94 |
| Medium: uniform wave, s | 1.33, 1.40, 1.36 | 1.40, 1.46, 1.34 |
| Medium: new accounts, s | 0.58, 0.62, 1.16 | 0.50, 0.51, 0.57 |
| Medium: uniform wave purged, s | 21, 17, 16 | 19, 17, 17 |
| Medium: one erasure acknowledged in that wave, p50, ms | 86, 83, 76 | 69, 69, 67 |
| Medium: prediction p99 in that wave, ms | 56, 47, 58 | 30, 54, 48 |
| Medium: import until trained, s | 55, 51, 50 | 48, 55, 50 |

`fleet`'s stand-ins are equally fast, and do not use the new admission of long lists, so it cannot show those two changes.

Two later fixes have raised the uniform wave's purge to 22-29 s. [Their entry](decisions/cost-of-fixes-0.9.0.md) has the latest runs against 0.8.0 and the first version.
