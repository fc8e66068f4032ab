# New: With two damaged disks, one was let in as it was

**Status:** fixed

**Found by:** the project's developers; how is not recorded

**How it showed.** The same file vanished from two stopped store nodes. One of them opened its port without it, never copied it again, and could have
led, and denied those writes.

**Cause.** A node that was needed in every Raft group skipped the verdict on its disk, though it knew of the loss. It then noted its new start as
right, which hid the loss from every later comparison.

**Fix.** A node that has lost something is never let in. The others cannot commit without it here, so it also makes way once a whole peer's logs are
no earlier than its own. If that peer lags, it first votes, with its port shut, until the peer has them, and the messages of any
snapshot: leaving as soon as it had committed stopped the store for good, in one run of seven.

**Test.** `tests/cluster/store/test_last_copies.py::test_two_damaged_disks_are_copied_again_from_the_third`. The review has no script.

**Cost.** The store takes no writes until one of the two has begun to copy. It was whole again after about 15 s, or 45 s if the third lagged, on
shared cores. In that second case a damaged node can lead for a moment, and deny what it lacks.
