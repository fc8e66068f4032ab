# Anthropic's SDK retried past the deadline

**Status:** fixed

**Found by:** a model that tested the clients

**How it showed.** With `timeout=1`, six retries and a deadline of 15 s, it raised after about 19 s.

**Cause.** To forbid a late retry, our transport raised one of OpenAI's errors. Anthropic's SDK takes that for a broken connection, and retries its own timeouts too.

**Fix.** A request with `anthropic-version` gets a `504` with `X-Should-Retry: false`.

**Test.** The last of `tests/api/test_farewells.py`.

**Cost.** That last failure is a status error, where the earlier ones were timeouts.
