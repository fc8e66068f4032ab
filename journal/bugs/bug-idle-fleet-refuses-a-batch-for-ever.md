# An idle fleet refused a large call however often it was sent

**Status:** fixed

**Found by:** a model that tested the clients

**How it showed.** Three idle racks answered `429` to 128 prompts of 4,000 tokens, eight times in a row.

**Cause.** Each prompt had a lone request's time for admission. The last used it up behind the first, and one refusal refuses
the call.

**Fix.** A prompt may also wait for as long as the earlier prompts of its call could take to prefill. It waits as late work,
which delays nobody. In a real overload the first prompts are still refused at once.

**Test.** `tests/api/test_batches.py::test_an_idle_fleet_serves_a_call_whose_prompts_cannot_all_be_on_time`.

**Cost.** Such a call's `200` comes only once its last prompt is granted, which can take seconds.

**What failed.** Letting sixteen prompts ask at a time did not help, since a grant does not mean that the prefill is over.
The script passed all the same, at its third or seventh try, because each refused call had left some prompts in the cache.
