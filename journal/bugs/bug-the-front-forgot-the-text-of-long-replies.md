# The front forgot the text of a long reply

**Status:** fixed

**Found by:** a model that tested the clients.

**How it showed.** Through the front, a sampled stream of over 1,024 events got `resume_mismatch` when its scheduler and its pod were killed together. Our client completed it.

**Cause.** The front stopped keeping events at that count, since the text was thought only to save time. On real engines it is what the reply goes on from.

**Fix.** The front folds old events into their text, as our client does, with the same code.

**Test.** `test_the_text_of_a_long_reply_is_kept_for_its_resume` in `tests/api/test_front.py`.

**Cost.** For each 1,024 events of a reply, the front parses them, which took 9 ms on a busy machine. It keeps their text.
