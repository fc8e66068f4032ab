# An idle fleet refused a large call however often it was sent

**Status:** fixed

**Found by:** a model that tested the clients

**How it showed.** Three idle racks answered `429` to 128 prompts of 4,000 tokens, eight times in a row.

**Cause.** All prompts were submitted at once, each with a lone request's wait for admission. The last used it up behind the
first, and one refusal refuses the call.

**Fix.** Sixteen prompts ask at a time, and each one's wait begins with its turn.

**Test.** `tests/api/test_batches.py::test_a_prompts_time_for_admission_is_not_spent_behind_the_others`.

**Cost.** A call of 128 prompts takes eight rounds of offers before its `200`.
