# A stream with several prompts broke with its scheduler (A31)

**Status:** given up, once an event has been delivered

**Found by:** a model that read the manual

**How it showed.** The front dropped the connection, and the client raised an error that blamed a proxy. The front did not resume a gzipped request either.

**Cause.** Such a stream has no event ids, and the front did not read a compressed body.

**Fix.** The front resumes gzipped requests. Both send a stream with several prompts again if it has delivered nothing, and otherwise end it with a true error.

**What failed.** For a while both sent it again at any point, and passed on only what followed an exact repeat of each choice. That carried it through every fault on simulated pods. A model that tested it found that the ids changed in mid-stream, and that both tries were billed if the second did not complete: 902 tokens for 500. On engines that do not repeat themselves that would be the usual case, so it was undone. One id for 128 replies would not fit in a header, so a true resume needs a new protocol. To split the call at the client would end its admission as one.

A stock client with no front, or one whose front dies, holds a connection to a dead process, which nothing can continue.

**Test.** The last three of `tests/api/test_one_bill.py`. The last is expected to fail.

**Cost.** The front parses each body whole.
