# A large hour could not be exported, and a smaller one paused streams

**Status:** fixed

**Found by:** a model that appended the verdicts of 10,000 tenants to a live cluster's log.

**How it showed.** An hour of 120,000 rows got `429` each time. Reading hours of 60,000 rows raised a stream's longest gap from 0.06 s to 0.17 s.

**Cause.** A page has whole hours, but the operator could have only 16 MiB of unread answers. An hour's rows were sorted, made and encoded in one turn of the event loop.

**Fix.** The operator may have 256 MiB, which is about a million rows. Rows are made and encoded 500 at a time. Pages within an hour were the other option, but programs rely on whole hours.

**Test.** `test_a_large_hour_is_one_answer_that_the_operator_may_have_and_is_made_in_short_turns` in `tests/records/test_usage.py`.

**Cost.** An operator's slow readers can hold 256 MiB of a scheduler's memory.
