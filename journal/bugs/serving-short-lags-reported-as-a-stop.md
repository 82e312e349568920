# A series of short lags is reported as a stop of predictions

A predictor that was behind at every periodic check for 2 s logged "refusing predictions" and made the health `down`, even if it had applied each version well within the timeout
of its requests. Release 0.8.0 has the same rule. No answer depends on it.

Status: fixed.

## Found by

The measurements of a wave's admission, with `benchmarks/fleet.py` and the stand-ins of 48 nodes on too few CPUs.

## How it showed

The benchmark reported that predictors were stopped for 0.04 to 0.14% of a wave, in 5 of 7 runs after the changes to a wave's end, and in 0 of 6 before them.

**Wrong guess: that those changes had caused it.** In alternating runs on a busy machine, the earlier commit reported stops too. These are the lags, from the round that found a
required version until the predictor applied it, in four waves of 500,000 accounts:

| | Predictors that reported a stop | Lags above 1 s | The longest, s |
|---|---|---|---|
| Before the changes, two runs | 4; 13 | 281; 155 | 1.61; 2.13 |
| After them | 12 | 166 | 1.88 |

The lags themselves come from the benchmark's starved process, in which a poll or a round took about a second. In a trace of 19 reports, each predictor had lacked its version for
0.05 to 1.4 s, and had already loaded a later one. In 18 of them that one was active and only its round was missing, so a copy from a peer, which the stand-ins lack, would not have helped.

## Cause

The lag was timed from the last periodic check that had found the predictor current. That counts the time before the lag began, and joins lags for different versions whenever no
check falls between them. Real predictors check four times a second, and a stream of erasures activates versions more often than that.

## Fix

Each required version is timed from the first round that finds it. The predictor counts as stopped once one of them is 2 s old and not applied, which is when a request without a
token times out.

With the fix, a run on the busy machine still reported four predictors, and six had lacked a version for 2.5 s. The traced one had waited 1.4 s for a poll's reply, where a real
predictor asks for a copy after 0.15 s. A run with less load reported none, and its longest lag was 0.5 s.

## Cost

A real stop is reported up to 0.25 s later.

## Tests

- `tests/services/test_predictor_lag_report.py::test_constant_lag_is_a_stop_only_from_the_timeout_of_requests_on`
- `tests/services/test_predictor_lag_report.py::test_missing_version_is_a_stop_from_the_timeout_of_requests_until_it_is_applied`
