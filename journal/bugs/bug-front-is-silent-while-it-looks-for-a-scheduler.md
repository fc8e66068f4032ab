# The front was silent while it looked for a scheduler

**Status:** fixed

**Found by:** a model that tested the clients and connectors

**How it showed.** With its scheduler paused for 15 s, the front's client got no byte for as long.

**Cause.** The front only passed on a scheduler's keep-alives.

**Fix.** It sends its own whenever none comes.

**Test.** `tests/api/test_front.py`.

**Cost.** None.
