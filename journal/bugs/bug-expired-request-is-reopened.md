# An old disk made an expired request `unknown` for good

**Status:** fixed

**Found by:** the campaign through the API, once it trimmed the log.

**Cause.** The settler dropped the repeated facts, but a look-up took any first open for a request that awaits its verdict.

**Fix.** Such a look-up reads the settler's checkpoint, and applies the same rule.

**Test.** `test_an_expired_request_whose_facts_are_shipped_again_is_not_reopened` in `tests/lab/fuzz/test_upheavals.py`.
