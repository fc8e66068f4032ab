# A sound store node that was far behind was called damaged

**Status:** fixed

**Found by:** a model that tested [the fix for old usage tables](bug-no-store-node-restarts-after-seven-months.md), which caused it.

**How it showed.** A node came back 35 days of totals behind. It logged that its disk had writes that the others did not know, set the disk aside, and was copied again. Nothing was lost.

**Cause.** A peer lists at most 50,000 keys, oldest first. So it left out those that are written again and again, such as checkpoints. The node had older revisions of them, and concluded that the peer lacked them.

**Fix.** An answer says whether it was cut. One that was can show that the asker lacks a key, but is never taken to lack a key that it does not list.

**Cost.** A disk of another history that is also that far behind is found out by its dates and its Raft logs, and not by its keys.

**Test.** `test_an_answer_that_is_cut_is_not_taken_to_lack_what_it_leaves_out`, in `tests/cluster/store/test_old_age.py`.
