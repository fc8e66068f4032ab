# A revocation waited for the tenants that were added with it

**Status:** fixed

**Found by:** the rollout test, on a busy machine

**How it showed.** On a busy machine, the rollout test's `publish` exited with 1, and said that three healthy schedulers
kept the old settings. A key that the same file had removed would have worked all that time.

**Cause.** A scheduler built a tokenizer for each new cache domain, at a second or two of CPU each, before it looked at
the keys. `publish` took that for a node that would not follow.

**Fix.** Keys are revoked first. A node says that it is busy with new settings, and `publish` waits for it.

**Test.** `tests/api/test_reconfigure.py::test_a_key_is_revoked_without_waiting_for_the_new_tenants_tokenizers`,
`tests/cluster/test_following_settings.py::test_publish_waits_for_a_node_that_is_busy_taking_its_settings_up`. The review
has no script for it.

**Cost.** `publish` may wait up to ten minutes. A scheduler reads the next publication only when it is done with this one.
