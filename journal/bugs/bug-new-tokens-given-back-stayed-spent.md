# New: Tokens that were given back stayed spent at other schedulers

**Status:** fixed

**Found by:** an independent tester

**How it showed.** A prompt of 50,000 tokens, under a limit of 60,000 a minute, waited for 4 s and was refused. Other schedulers went on counting it for over 40 s, and would have answered its retry with `rate_limit_exceeded`.

**Cause.** The aggregator forgot a bucket as soon as it was whole, and tells its region only of those that it keeps.

**Fix.** A whole bucket is kept, and reported, for 5 s more. Taking every unreported bucket for whole would have let one lost report lift a limit.

**Test.** `tests/scheduler/test_usage_exchange.py::test_every_scheduler_hears_of_a_prompt_that_was_given_back`.
