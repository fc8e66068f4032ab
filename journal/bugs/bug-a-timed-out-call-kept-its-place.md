# A call that our client had given up kept its tenant's place for a minute

**Status:** fixed, but for clients and fronts of release 0.4.0

**Found by:** a model that tested [the keeping of replies](../keeping-the-only-copy.md) on real vLLM, before any release.

**How it showed.** With `max_streams=1`, every request got `429` for 61 s after an unstreamed call had timed out, or a client had been closed with a stream open.

**Cause.** Our client stopped a reply only when its stream was closed. After a timeout it sent nothing, since the SDK may retry, and a retry resumes the reply.

**Fix.** A call that has failed is stopped half a second after the SDK's retry was due, or sooner by the next call of its thread or task. Closing a client stops all of its calls. `X-Resumable: 0` no longer passes for a caller that resumes by itself.

**Test.** `test_a_call_that_has_timed_out_is_stopped_once_the_sdk_no_longer_retries_it` in `tests/api/test_sdk_options.py`, and `tests/engine/vllm/test_leaving_for_good.py`.

**Cost.** Closing a client that has open calls takes up to 2 s.

**What is left.** Clients and fronts of 0.4.0 stop nothing. A scheduler cannot keep their replies for less, since it cannot tell them from any other client that is coming back.
