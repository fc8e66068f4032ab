# A9: A sampled stream with no seed died with its engine

**Status:** partly fixed

**Found by:** the outside review of 0.2.0

**How it showed.** In bfloat16, the default kind of request ended with `resume_mismatch` when its engine or pod was
killed.

**Cause.** We invented a seed, and then insisted on it.

**Fix.** The reply is still made again first, so an engine that repeats itself gives the same sample. If that differs,
and the first attempt is gone or stays silent, plain sampling goes on from the last delivered token with a new seed, and
does so again if that attempt never begins. A resume does so only if no client can have more: it took a running attempt
over, or every connection is accounted for, or it has `X-Is-Latest`. The request must not be on record as ended.

The model's defaults count, and only vLLM's `/v1/completions/render` shows them. Without that route the pod tests them.
A draw that is not the likeliest token shows that they are not greedy. Then a token that has been said races one that has
not, with a bias that leaves 0.0001 between them, each way and for each penalty. The winner's logprob must be what it was
when the margin was measured, so rounding can make the test inconclusive, but not wrong. On vLLM in bfloat16 it passed the stock
defaults, and caught a penalty of 0.001.

A resume that finds its attempt gone takes the tokens from the pod, or else from its client's text, if that gives the
digest in its event id. Without either it cannot be continued, since a digest cannot give the tokens back.

An engine may sample two tokens where its tokenizer would make one, so the text is not always enough. A client can therefore ask for each event's token ids in a comment, which costs about seven bytes a token, and send them back in a header. Ours does. At first it took any list called `token_ids` for them, and a model that tested it stopped every resume with a huge number in a tool's schema. If it sends nothing back, no node that is left has the tokens, so only saving each one before it is sent could help.

Nor can it if a record shows that more was sent than its client has, as is usual when a connection breaks. `X-Is-Latest`
could excuse that, but the request would then have two replies on record, and a later resume or its usage could take the
wrong one.

**Test.** `tests/engine/vllm/test_unseeded_replies.py`, in which
one case of `test_plain_sampling_outlives_its_scheduler_and_its_pod_together` is expected to fail, as is the test after it. The review's
`sampled_stream_dies_with_its_engine` now exits with 0.

**Cost.** The pause includes making the reply again as far as its first difference. The test of defaults adds 0.3 s to a
pod's start.

**Known issue.** On an engine that does not repeat itself, a sampled stream with no seed still ends with
`resume_mismatch` if its pod is lost while its client has no connection, unless no event is known to have been lost on
the way, and the client sends back its text, and that tokenises as it was made, or its token ids, as ours does.
