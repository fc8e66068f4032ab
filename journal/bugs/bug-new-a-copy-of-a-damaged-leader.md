# A store node was admitted with a copy of a damaged leader's log

**How it showed.** `test_two_damaged_disks_are_copied_again_from_the_third` failed once in about a dozen runs of the live tests.
One node ran with messages 5 and 6 of a log, where the others had 1 to 6, and nothing repaired it.

**Cause.** Two disks had lost the log's first block, and the sound one lagged, so a damaged node had to lead for a while. The other damaged node
began its new copy meanwhile. It stopped each time that it noticed the waiting peer, but one try lasted long enough to copy the short log.
Catching up compared only each log's last message. The seal then recorded the missing start as rightly dropped, so the keeper excused it too.
As leader, that node would have denied confirmed writes, and taught the same loss to any blank disk.

**Fix.** A node that has copied the store also compares each log's first message with its leader's. If its own comes later, it sets the copy aside and starts again.
We did not compare with the peers' files, since those hold purged messages until they are compacted, and could refuse a sound copy for ever.

**Test.** `tests/cluster/store/test_short_copies.py` makes such a copy by hand. The old code admits it.

**A leader that is the damaged one (A14).** The check trusted the leader of that moment. It now also makes 32 direct reads of the
log's first message, which NATS spreads over the replicas, and starts again if any is earlier than its own. The peers' noted
floors would not do, since they too count purged messages. The test is
`test_a_copy_is_short_if_a_follower_has_more_than_its_leader`, with scripted answers.

**Cost.** One more commit, and those reads, for each log that has been trimmed.
