# New: A reply that was fetched again claimed a hit on its own prefill

**Status:** fixed

**Found by:** an independent tester of the core

**How it showed.** A cold prompt of 4,000 tokens completed with a hit of 0. Its client had only the opening event, and resumed after the pod had
forgotten the reply. It was told of a hit of 3,968, while the final record said 0.

**Cause.** A resume with no token took the hit of the attempt that served it. That found the KV cache which the request had computed itself.

**Fix.** Such a resume asks for a completion while it runs, and takes the hit of that. If nobody who knows of one answers in time, it
reports the hit that its own pod had. At first a resume in the last 2.5 s did not wait for the answers at all, as a tester of the API saw by reading.
Now it waits for as long as it has before it would be given up.

**Test.** `tests/api/test_cache_hits.py::test_a_reply_that_is_made_again_from_its_start_has_the_hit_that_it_was_completed_with`, and the two after it.

**Cost.** One more look-up for each resume with no token. If its reply is ready before the answers, its ending waits until 0.3 s after it began.
