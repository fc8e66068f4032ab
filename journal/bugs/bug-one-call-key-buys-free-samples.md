# One call key bought many samples

**Status:** given up

**Found by:** a model that tested deployments, on vLLM, and on its stand-in

**How it showed.** Six unseeded calls with one `X-Call-Key` got six replies, and five were waived.

**Cause.** Each try was seeded from its own request id.

**Fix.** The seed comes from the call key. A resume need not repeat that header, so event ids carry the seed.

**Test.** `tests/engine/vllm/test_true_replies.py::test_the_tries_of_one_call_are_one_sample`.

**Cost.** Event ids have up to 14 more characters. A scheduler of the release before resumes such a reply with another seed, so it can take it over or continue it, but cannot make it again.

**What is left.** On an engine that does not repeat itself, one seed can give several replies. The records cannot compare two tries' tokens, and to bill the one that differs would bill an honest retry twice. The credit for waivers bounds it.

**Given up.** An honest retry and a repeat for a new sample send the same bytes, and such an engine answers both with another reply. One of the two must be billed wrongly.

## The exact conditions of the limit

**On engines that do not repeat themselves, the tries of one call can get different replies for one bill.** They share a seed, but half precision can still make them differ. The tenant's credit for waivers bounds the gain. *Why:* A retry and a repeat are the same bytes.
