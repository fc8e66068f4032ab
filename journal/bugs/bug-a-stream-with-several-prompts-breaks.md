# A stream with several prompts broke with its scheduler (A31)

**Status:** fixed, unless its body is gzipped

**Found by:** a model that read the manual

**How it showed.** The front dropped the connection, and the client raised an error that blamed a proxy. The front did not resume a gzipped request either.

**Cause.** Such a stream had no event ids, and the front did not read a compressed body.

**Fix.** Each prompt is a request of its own already, so each now gets its own event ids, and a resume brings them all in its body. The scheduler resumes each as it would a lone one, into one response. A header of its own asks for that, which release 0.4.0 ignores. With no ids, the client and the front send the call again if it has delivered nothing, and otherwise end it with a true error.

**What failed.** For a while both sent it again at any point, and passed on only what followed an exact repeat of each choice. That carried it through every fault on simulated pods. A model that tested it found that the ids changed in mid-stream, and that both tries were billed if the second did not complete: 902 tokens for 500. On engines that do not repeat themselves that would be the usual case, so it was undone. One id for 128 replies would not fit in a header. To split the call at the client would end its admission as one.

**Test.** `tests/api/test_resumed_batches.py`, and the last four of `tests/api/test_one_bill.py`. From seed 800,000,000, the campaign through the API resumes such streams with the client's own code, and checks their tokens and bills.

**Cost.** The front parses each body whole. Each prompt adds an empty event to each connection. A caller that leaves sends one `DELETE` for each unfinished prompt. A resume brings no delivered text, so on stock engines a sampled reply does not outlive its scheduler and its pod together.
