# `status` gave no reason for a booting pod that was refused

**Status:** fixed

**Found by:** a model that read the code

**How it showed.** A rented pod whose engine was refused showed only as booting, until it was replaced.

**Cause.** The fault of a booting pod was dropped, since it is usually just an engine that is still loading.

**Fix.** `status` and the dashboard give the reason of every pod that has one. A booting pod `cannot serve yet`.

**Test.** `tests/dashboard/test_snapshot.py`.

**Cost.** None.
