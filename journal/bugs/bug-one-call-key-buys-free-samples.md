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

## Why no design removes it

There are two ways out: give every try the first one's reply, or bill each reply that differs.

- **One reply.** Let two tries reach two regions that a partition parts. Each sees what it would if it had the only try, so each must complete, and their engines differ. With no partition, the first reply's only copies are on its pod and its scheduler, since the records hold no content. A retry after both are lost must complete too.
- **A bill for each.** An honest client whose connection lost the first reply, and one that read it all, send the same bytes. The first must have one bill.

A pod could replay a reply that it still has, when a later try happens to reach it. We did not build that, since a tenant who wants free samples need only wait until the copy is gone, and an honest one never sees both replies. So the credit would still be the only bound.
