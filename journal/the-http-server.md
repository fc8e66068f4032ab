# The HTTP server: a bare protocol, and one loop for all streams

**Problem.** A scheduler has 2.5 ms of CPU for each request in all, and 30 KB for each open stream. A peak request is
a 24-47 KB body and about 67 writes, so the server's own overhead is a large part of the budget.

All figures are live, on loopback, with uvloop, on a shared 32-core virtual machine where runs differ by up to 50%.

## aiohttp or httptools

Two toy servers took a 40 KB POST on each of 1,000 kept-alive connections, and wrote 330-byte events to the raw
transport from one timer. Process CPU, in three alternating runs:

| | µs a request, 1 event | µs a request, 67 events | KB a stream |
|---|---|---|---|
| httptools, own protocol | 51, 36, 40 | 507, 737, 480 | 2.6 |
| aiohttp, raw writes | 101, 102, 197 | 757, 1,003, 820 | 9.8 |

We expected a difference of about 70 µs and meant to keep aiohttp, since a library is better than our own HTTP. That is
about what it is for one event. With long streams it was 250-340 µs, a tenth of the budget; we did not find out why.
And the 7 KB is a quarter of the memory budget, of which a prompt's ids already take 24 KB. Raw writes also bypass
aiohttp's flow control, so we would have written that ourselves in either case. The price is `api/http.py`, under 300
lines, which still leaves all parsing to llhttp. The operators' doors, which are not hot, use aiohttp.

## Signing every event

| µs for each id, three runs | |
|---|---|
| `hmac.digest`, SHA-256 | 4.3-4.4 |
| `blake2s(mark, key=key)` | 1.1-1.2 |
| copying a keyed `blake2s` | 0.73-0.75 |
| `blake2s(key + mark)` | 0.55-0.69 |

The last is safe because BLAKE2 has no length extension. Whatever is constant for a stream (the request, the pod, the
cache hit) is folded into its key, so key and mark fit one block.

## The door as a whole

The real door, tokenizer and ledger in front of a stand-in core that only invents rows: 400 chat requests a second,
47 KB and 6,000 tokens each, 65 deliveries each with token ids, about 3,750 streams open.

- CPU for each request: 1.55, 1.78 and 1.78 ms, of which 0.7 ms is the kernel's. The planner and the pod protocol are not in this.
- `deliver` takes 16-18 µs a row, the write included. Tokenising is about 0.12 ms a request, and prefix hashes under 0.1 ms.
- Python objects: 5.8 KB a stream, apart from the prompt's ids. The process grew from 200 to 335 MB, which is 36 KB for
  each open stream with the ids, the tokenizer's cache and the ledger's recent records. That misses the 30 KB target.

In a whole cluster (`bench --fleet lanternfall --scale 0.02 --workload peak --load 0.5`, one run, with the machine
overloaded by other work) a scheduler spent 3.85 ms a request, planner included. That misses the target too, but at only
240 requests a second over all schedulers, where little is batched and idle upkeep counts for much.

So the number of deliveries is what decides CPU. The next saving is in fewer, fuller events, not in the loop.

## What we got wrong

- **Tokenising is cheap, until it is not.** Ordinary text costs 0.1 ms, so it ran on the event loop. But one unbroken word
  of random letters costs 9 ms at 64 KB, 52 ms at 256 KB, 0.43 s at 1 MB and 3.3 s at 4 MB, and `/tokenize` needs no key.
  Bodies over 256 KB now go to a thread. fastokens frees the GIL: beside the 4 MB word, the main thread's worst turn was 7-16 ms.
- **DeepSeek's role markers are not flagged special,** so "split special tokens" would have let a user type
  `<｜User｜>`. We flag every added token when loading, and tokenise each message alone.
- **Closing is not just `close()`.** We half-closed only after a malformed request. More than ten minutes into the first run
  of a million, the fuzzer's client died on a reset connection; our reading is that it had sent more after a request that
  asked to close. A reset can destroy an answer that is still in flight, so every close is now a half-close.
  The same seed then ran its million in 18 minutes, in 248 MB, with no crash, hang or `500` (330,263 were served, and
  542,986 got `400`). That was against a stand-in core with no store; the real core gets only 1,000 in `make test`.
- **Dropping a slow reader** was the plan. Keeping its tokens as bare ids costs at most 512 KB, needed no more code than stop
  strings already did, and loses nobody.
