# New: A store leader that was cut off denied confirmed writes

**Status:** fixed

**Found by:** the live audit of the store

**How it showed.** The audit's new readers found it, under a partition of 14 s: 29 reads denied writes that the other two nodes had confirmed.

**Cause.** A NATS leader answers reads by itself, and notices that it has lost its majority some seconds after another has been elected.

**Fix.** Before it reads from a leader, a client commits an empty write to that stream, unless it saw one commit within the last second. Followers
[usually wait four](../what-the-store-spends.md#how-long-a-commit-proves-leadership) before they elect another. A leader that wakes from a pause could still answer first, in the instant before it hears of its successor; no
final answer rests on such a read, since each is appended and read back.

**Test.** `tests/cluster/store/test_last_copies.py::test_a_leader_that_is_cut_off_denies_no_write_that_its_successor_has_confirmed`, and the audit's
plan `deposed-in-silence`.

**Cost.** Up to one more write a second to each stream that a client is reading, and one more round trip to a majority for that read.
