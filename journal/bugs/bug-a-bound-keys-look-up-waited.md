# A bound key's look-up waited for its frozen geography

**Status:** fixed

**Found by:** a model that tested the clients

**How it showed.** With the only scheduler of its geography frozen, a look-up through the front or our client had no answer in 25 s. A scheduler outside would have served it.

**Cause.** Both send a bound key to no scheduler outside, as promised, and went on trying those inside for as long as the caller would wait.

**Fix.** A call with no body gets `503 no_scheduler` after about 3 s, if every scheduler inside has failed and one outside has answered a probe, which carries no key. The message says to ask that one directly.

**What failed.** Sending such calls outside served them, and was undone: it breaks the promise that the key is used nowhere else.

**Test.** The last of `tests/api/test_geos.py`.

**Cost.** A geography that is only paused for over 3 s now fails such calls.
