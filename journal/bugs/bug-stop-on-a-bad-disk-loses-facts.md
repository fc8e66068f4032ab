# An orderly stop on a full or stalled disk lost facts

**Status:** fixed

**Found by:** the campaign through the API, at seeds 210000467 and 210000479

**How it showed.** A scheduler was drained while it was cut off and its disk was full or stalled. It logged `some facts could not be saved`.

**Cause.** It tried its recorders for 1 s, and then its disk once, for 2 s.

**Fix.** Rule 2: it tries both until one takes the facts, at first for up to 30 s. Seed 310000025 outlasted that, so it now waits until it is killed. `up` does so after 6 s when the whole cluster stops. The records are then as after a crash.

**Test.** `tests/records/test_bad_disks_at_a_stop.py`. All three seeds pass.

**Cost.** Such a stop lasts until something heals.

## If it is killed

That was first filed as a limit, since nothing could take a byte from such a scheduler. But shared memory can, as it takes [withdrawals](../withdrawing-after-a-crash.md).

A batch that nobody has taken in 0.75 s is now copied there. The next run on that machine saves those facts, before its start mark lets settlers give up on them.
They are packed into at most 1,024 slots, or about 25 MB, so that three quarters of the slots stay free for withdrawals. A scheduler takes no new work after 2 s of this, so that is seldom reached.
A completion that is not yet saved is left out, since its ending was not written and its withdrawal stands by.

The tests are in `tests/records/test_next_run.py`. A batch that is saved in time costs nothing more. The facts are still lost with the machine, or with a container's `/dev/shm`.
