# A streamed call with several prompts hung after a loss of packets

**Status:** fixed

**Found by:** a model that tested the clients

**How it showed.** After 4 s of lost packets, one of three prompts got its ending. The others got keep-alives until the
deadline.

**Cause.** Only the stream that saw the path come back was woken, though all share the connection. Three places checked the
path, and each had that mistake.

**Fix.** `ResponseStream.check_path` is the one place that checks, and it wakes whoever owes the connection its response.

**Test.** `tests/api/test_batches.py::test_every_prompt_ends_once_a_silent_path_is_back`.

**Cost.** None.
