# Draining two schedulers in turn failed deferred calls at the front

**Status:** fixed

**Found by:** a model that tested the clients

**How it showed.** Half of 25 waiting calls got `503` at the second drain, though the first scheduler was back. A later run showed it in our client too.

**Cause.** A call with no `200` had one round of the schedulers for its whole life.

**Fix.** The front and our client share one rule: to lose a scheduler that had the call for over 2 s begins a new round, up to four times. Any other refusal does not, so a call for a model with no pod still gets its `503`.

**Test.** `tests/api/test_one_bill.py::test_a_call_outlasts_more_losses_than_it_has_schedulers_if_each_had_it_for_long`.

**Cost.** None.
