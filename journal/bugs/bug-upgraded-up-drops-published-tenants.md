# The first `up` after an upgrade dropped a publication

**Status:** fixed

**Found by:** a model that tested the operator's tools

**How it showed.** A publication had been kept through a restore, or through a start with a touched file. At the first start of the next release its keys got `401`.

**Cause.** A new release gives the same file another digest, and a change of digest replaced every publication from before the last start.

**Fix.** The last start replaces only publications of a fleet other than its own.

**Test.** `tests/cluster/test_after_a_restore.py`.

**Cost.** None.
