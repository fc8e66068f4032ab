# `drain` exited with 0 though a pod's streams had no room elsewhere

**Status:** fixed

**Found by:** a model that tested the operator's tools.

**How it showed.** Two simulated servers were each 70% full of long replies, with no controller. `drain` of one ended it after 30 s, and reported no cut stream. Its streams stood still for up to 33 s, and one missed its deadline.

**Cause.** There were two. A simulated pod's streams were never counted, since they fail over exactly, but that needs room on another pod. And the command gave a pod 30 s, where SIGTERM gives it 300.

**Fix.** A pod has its `--drain-seconds` either way. `drain` and `roll` share one counter, which also counts the streams that a simulated pod still has in the last 3 s of its drain.

**What failed.** To count them from the start would report streams that moved just before the pod exited, whenever a poll was late.

**Test.** The last two in `tests/dashboard/test_drain_checks.py`.

**Cost.** A drain can take 300 s by default, where it took 30. A drain of under 10 s still counts nothing on a simulated pod, since its streams had no time to show whether there is room.
