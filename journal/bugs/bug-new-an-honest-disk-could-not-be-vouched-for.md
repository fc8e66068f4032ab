# New: After a vouch for a stale disk, an honest disk was taken for another history

**Status:** fixed

**Found by:** an independent tester of the store's fixes

**How it showed.** Node a missed a write, and then all were killed. a was started alone and vouched for, and then b. With b killed again, `vouched` was refused for c, which had only confirmed writes, and `publish` failed until b was back.
If b and c were started with no vouch, one of them was often set aside and copied. Also, one flipped bit in one disk's `eras` spread to every node, and had an honest disk copied at the next restart. Nothing was lost.

**Cause.** [The note of an era](bug-new-a-later-backup-kept-its-own-messages.md) had only the logs that a had seen, which were its own. The store went on from b's longer log, and a disk that passes any one note counts as of another history. The file had no checksum.

**Fix.** A node that is vouched for, and makes a majority with its open peers, amends the note of each era that none of them has reached (`eras.amend`). Such an era has confirmed nothing.
A disk that goes further than all of them is still refused. `eras` ends in a CRC, and a damaged one counts as empty until the peers have filled it again.

To drop the notes of a node that was alone would have been simpler, but a store that is restored from one backup would then have none. Nodes that join with no vouch amend nothing: the last of them is judged by its peers' notes, which an amendment may not have reached.

**Test.** In `tests/cluster/store/test_other_histories.py`, `test_an_honest_disk_is_vouched_for_after_a_stale_one_was`, `test_the_note_of_an_era_that_may_have_begun_stands` and `test_no_flipped_bit_makes_up_a_note`.
`test_an_honest_disk_is_not_copied_after_its_like_joined_a_stale_one` is expected to fail.

**Cost.** The format of `eras` changes, and one with no checksum, which no release wrote, is ignored. An amendment counts among the 1,000 notes. It takes a few seconds to reach the peers, and if its node dies first, they refuse as before.

**Closed.** Vouching is gone, and with it the era that a stale disk could begin alone. See [founding a store once](../founding-a-store-once.md).
