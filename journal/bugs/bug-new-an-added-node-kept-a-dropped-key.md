# New: A scheduler that was added to `up` kept a key that the fleet file had dropped

**Status:** fixed since, by [one source of settings](../one-source-of-settings.md)

**Found by:** an independent tester of the documented operations

**How it showed.** A scheduler was added with `lanternfall node`, and `up` was started again with a key taken out of its file. The added scheduler took that key
for good, whether it ran throughout or started together with `up`. No `publish` helped. After a change of `model`, added nodes went on serving the old one.

**Cause.** Such a node read the bootstrap config once, as it started.

**Fix.** It now follows the bootstrap config, and acts on one with a higher serial than its own. That serial never falls, so a backup, an emptied store or a stale
replica changes nothing. If the later file changes no more than `publish` could, or was only written again, the node takes it up as it runs. Otherwise it stops,
and says why. Either way it saves the new config, for a start while the store is away.
At first it [did not sign off](bug-new-an-added-scheduler-did-not-sign-off.md).

**Test.** `tests/cluster/test_following_settings.py`, the tests named `test_an_added_node_...`.

**Cost.** One more small read of the store at each poll, and the whole config every minute or two, by those nodes only. They must be started again after `up` is
given any other change. They learn of the file from the store alone, within about 3 s of `up` writing it there, and until then have the keys of the config that
they started on.

**Known issue.** If the content of the tokenizer or chat template changes and the fleet file is untouched, the serial stays, and an added node runs on with the
old model. Nothing tells that config from one in a backup, which must not stop a node. `up`'s own nodes do not speak to it.
