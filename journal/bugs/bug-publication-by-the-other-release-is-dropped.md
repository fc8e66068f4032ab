# A publication by another release's command was dropped at the next `up`

**Status:** fixed

**Found by:** a model that tested the operator's tools

**How it showed.** `publish` of `4dbbd817` confirmed tenants to a later `up`. After a plain restart their keys got `401`.

**Cause.** Each command worked out the file's digest for itself, and releases differ in it.

**Fix.** `up` stores the digest. Where an earlier `up` stored none, the command takes it from the fleet as that release encoded it.

**Test.** `tests/cluster/test_up_again.py`.

**Cost.** None.
