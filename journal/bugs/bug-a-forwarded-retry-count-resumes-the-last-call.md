# A retry count that a gateway passed on made our client resume its previous call

**Status:** fixed

**Found by:** a model that read the client

**How it showed.** A new call with `X-Stainless-Retry-Count: 1` got the end of its thread's previous reply if their bodies were equal, and otherwise `resume_refused`.

**Cause.** That header alone marked a request as the SDK's retry of the last.

**Fix.** A retry must also have the same URL and body, and the earlier call must not have had its reply handed to the SDK (rule 4).

**Test.** `tests/api/test_one_call.py::test_a_retry_count_that_a_gateway_passes_on_resumes_no_earlier_call`.

**Cost.** The client hashes each body.
