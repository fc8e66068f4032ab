# New: A revoked key worked for a moment after `up` renamed its regions

**Status:** fixed

**Found by:** an independent tester of the operator's tools

**How it showed.** `up` was started on a file with other names for its regions, which still listed a key that `publish`
had removed. The key was let in for about 3 s, until the store was up.

**Cause.** A node's copy of the settings is named after the node, and so after its region. The new nodes had none.

**Fix.** Under `up`, a node also takes up the newest copy of any other node of its machine, if that is ahead of its own.

**Test.** `test_under_up_a_node_with_a_new_name_starts_on_the_newest_copy_of_its_machine`, in
`tests/cluster/test_following_settings.py`.

**Cost.** One more listing of a folder as a node starts.
