# Three flaky live tests, and the three faults behind them

About half of all whole runs of the suite failed one test, and seldom the same one. We ran the 363 live tests again and
again on 11 cores, first with 11 workers and then with 17. That is two and a half times as many workers a core as CI has.

| Failure | How often | Cause | Fix |
|---|---|---|---|
| A store node asked for a restore for the wrong reason | 4 of 48, with 24 at once | A new store confirmed writes before it had made the table that holds its id. A disk then had data, and no id to tell it from another store's | No stream is made before that table |
| Calibration found no cached prefix | Once in CI | With no time limit, the end of the prefills was infinity minus infinity. So each timing was one sample, and not the median of three. The test also timed nine pods as if they were one engine, and only 5 of 16 samples hit | The end is counted from the start. The test has one pod, and now requires all four hits |
| `publish` blamed the store's majority for lost settings | 1 of 5 runs of the live tests | Each try began by assuming that obstacle, and the time could run out in the middle of a try | Only a try that has ended names the obstacle |

The audit also failed once, since a stream was silent for 1.03 s while 17 clusters started on 11 cores. We changed nothing for that.

## Wrong guesses

- **That the store node stopped asking before it had heard the other store's id.** The failed run's disk showed that there was no id to hear.
- **That CI is short of cores.** A whole run leaves the 32 cores about 45% idle, so we kept its 20 workers.

## What is left

The calibration test showed that a prompt which follows a one-token reply at once usually misses that reply's cache, in a fleet of
several pods. The pod has probably not yet reported the prefix. We did not change that.

## The tests that are not live

- **One seed gave several histories.** A pod's stamp used Python's `hash()`, and real CPU time reached a simulated usage export. With both fixed, 15 seeds gave identical messages under two hash seeds.
- **Hypothesis drew new examples on every run.** It now does so only with `THOROUGH=1`, so a usual run explores less.
- **Five of 1,410 asynchronous tests failed when we paused their workers.** They now use a clock that stops during a stall. We did not trace each failure, so that clock could hide a fault that needs a stall.
- **Nine workers once died together under those pauses,** with no traceback. We did not find why.
