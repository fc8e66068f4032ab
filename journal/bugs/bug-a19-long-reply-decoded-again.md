# A19: A long reply that lost its scheduler and its pod was decoded again

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** With 1,800 tokens delivered, the stream stood still for 36 s, and failed on an idle fleet.

**Cause.** The client sent its text back only if that fitted in a header of 8,000 bytes.

**Fix.** A longer text goes in the body, as `delivered_text`, and is checked against the id's digest as before. If a
proxy refuses that body, the client resumes without it. The load generator and the simulator do the same.

**Test.** `tests/api/test_one_call.py::test_a_reply_that_is_too_long_for_a_header_is_sent_back_if_there_is_room`. The
simulator's limit on that text is gone, and with it the test of that limit. The review's `long_reply_is_decoded_again`
now exits with 0: the pause was 0.5 s.

**Cost.** A new field. The client keeps a stream's whole text.
