# A node reported that the store had refused its secret, which was right

**Status:** fixed

**Found by:** the project's developers, in live runs

**How it showed.** In three live runs a node logged that as an error, once, and connected at its next try.

**Cause.** A store node that has caught up reloads its configuration. NATS then checks every caller again, and refuses one
that has connected but not yet sent its password. Each report came within 0.1 s of such a refusal in a store node's log.

**Fix.** It is reported only when one address refuses it twice in a row.

**Test.** `tests/runtime/test_store.py::test_a_server_that_reloads_its_settings_is_not_said_to_refuse_the_secret`.
The review has no script for it.

**Cost.** A wrong secret is reported one round of tries later.
