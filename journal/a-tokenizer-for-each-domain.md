# A tokenizer for each cache domain

**Problem.** No tenant may detect another domain's prefixes. The second audit found that 500 rare words took 0.20 ms to read at first
and 0.03 ms after anyone had sent them, and `/tokenize` let a caller without a key ask. We wrote it down as a limit, twice. The chat template's memory
of layouts was shared too, and told which sequences of roles had been sent. Nothing else in `api/`, `scheduler/` or `native/` is keyed
by what a client wrote, except by hashes whose root covers the domain.

**Our wrong guess** was that the cache could be keyed by domain. It is inside the library, keyed by the word itself, and has no switch.

**Options.** All figures are live, with DeepSeek's vocabulary, on a busy machine. Times to read are a thread's CPU for 6,000 tokens.

| Option | To read | Each domain costs | |
|---|---|---|---|
| One fastokens for all, as before | 0.12–0.18 ms | nothing | Leaks |
| fastokens with a `dropout` of 1e-30, which turns its cache off | 10 ms | nothing | And is exact only by luck |
| Hugging Face's with `cache_capacity` 0, or copied | | | Ignored; a copy shares the cache |
| A fastokens for each | as before, up to four | 1.4 s, 100–140 MB | A thread keeps the tables of four. With five taking turns, two words took 3 ms, not 3 µs |
| Hugging Face's for each, each parsed anew | 0.29–0.34 ms | 0.6 s, 50 MB | |
| **fastokens for the first, and Hugging Face's from one parse for the rest** | 0.12 and 0.24 ms | 0.45 s, 10 MB | Chosen |

| Domains, besides the strangers' | CPU s to build | Wall s | MB | First domain, ms | Others, ms |
|---|---|---|---|---|---|
| Before | 1.2–1.5 | 1.2–1.5 | 139 | 0.12–0.18 | the same |
| 1 | 1.9 | 1.2 | 171 | 0.12 | |
| 2 | 2.1 | 1.2 | 186 | 0.13 | 0.24 |
| 20 | 10 | 2.9 | 378 | 0.20 | 0.39 |
| 100 | 46 | 12 | 1,138 | 0.23 | 0.44 |

One domain first took 265 MB, most of the rise being what the building threads had freed and glibc had kept. `malloc_trim` gives that back.
All engines are built before the schedulers are forked, so a machine pays once and a restart pays nothing. Building one at its domain's first
request would have delayed resumes just when a scheduler is new.

**Shown.** Medians of 200 trials, in µs for 500 rare words:

| Read by | After its own domain sent them | After another did | Never sent |
|---|---|---|---|
| fastokens | 27 | 204 | 204 |
| Hugging Face's | 34 | 382 | 382 |

The tests do not time anything: they watch which engine reads each request's text. `/tokenize` without a key must give the ids that a tenant's
prompt gets from the other library. The two agreed on every Unicode code point in several settings, and on 200,000 random mixes of
awkward pieces and control tokens. That was with DeepSeek's vocabulary only.

**What is left.** Callers of `/tokenize` who send no key share one engine with each other. Requests of one domain share its engine whatever
their `cache_salt`. Tenants share processors, so one can still tell that others are busy.

## Looking again for an encoder with no cache

One encoder that remembers nothing would close the gap between salts, and let 10,000 domains cost nothing. No library gives one at a price that we can pay.
These are medians of a thread's CPU, live on a busy machine, for 6,000 tokens of English with DeepSeek's vocabulary.

| Option | To read | |
|---|--:|---|
| `tokenizers` 1.0.1, with the words in its cache | 0.07 ms | Its cache still cannot be turned off. Its pull request 2420 would allow that, and is open |
| `tokenizers` 1.0.1 with a `WordLevel` model, so that only unknown words are left for us to merge | | Refused: its `ByteLevel` step needs a BPE model, and it gives no offsets |
| `tokenizers` 0.23.3 after `_resize_cache(0)` | 16.6 ms | Exact, and more than twice all the rest of a request |
| `tiktoken`, which has no cache | 2.6 ms | It takes one pattern, where this vocabulary applies three in turn. With them joined, 674 of 5,000 awkward texts got other ids |

So the leak can be closed, but only by that pull request, by a byte-pair encoder of our own, or by paying 16 ms for requests that have a salt. None has been done.
