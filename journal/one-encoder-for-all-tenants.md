# One encoder for all tenants

**Problem.** Tokenizer libraries cache words, so timing shows what others have sent. Each cache domain therefore had an instance of its own, at 10 MB and half a
CPU-second each: 100 GB for 10,000 tenants. Users of one domain with different `cache_salt`s still shared one.

| Option | 6,000 tokens | Why not |
|---|--:|---|
| An instance for each domain, as before | 0.2 to 0.4 ms | Memory, and salts |
| `tokenizers` 1.0.1 with no cache | | It ignores `cache_capacity` |
| `tokenizers` 0.23.3 with no cache | 16.6 ms | Three times a whole request's CPU |
| tiktoken | 2.6 ms | Its ids differed |
| The library only to split words, with a model that has no cache | | It refuses a byte-level pre-tokenizer with any model but BPE, and gives no offsets |
| A few instances, reused | not built | A cache cannot be emptied, so each change of tenant costs a build |
| One instance, slowed to twice the time of unseen words | 3.6 to 6.8 ms | **Kept for tokenizers that are not byte-level BPE** |
| Our own BPE with no cache | 0.4 to 0.8 ms | **Chosen** |

The ranges cover 25 KB of prose, 25 KB of source code and 6,000 random words of the alphabet, on one core of a busy machine.

**Design.** `automata.py` compiles the tokenizer's own regular expressions to tables, so no family of models is written by hand. Most words are one token, and are found
whole in a fixed table. Others are merged, once in each text. It takes 0.8 s and 28 MB to build. The built-in chat template had a cache for each domain too. Its
pieces depend only on a message's role, so they are now made once.

**It costs about 0.25 ms a request more than the cached libraries did.** The time has not been profiled. DeepSeek's three patterns each take a pass over the text.

**The processor's caches remain.** The table gives how many times as long 200 unseen words took as 200 seen ones (medians of 101), by the number of other prompts tokenised in between.

| Prompts in between | 0 | 1 | 5 | 25 |
|---|--:|--:|--:|--:|
| The library | 17.4 | 7.5 | 7.9 | 6.3 |
| Ours | 1.58 | 1.45 | 1.26 | 0.97 |

We had expected 1.0 throughout. What is left is about half a microsecond a word, timed inside the process, and other work erases it. We infer that it comes from the
processor's caches of the merge table. Any tenants that share a core share those.

**Exactness.** Ids were compared with `tokenizers` 1.0.1 on prose, code, and each of 211,000 code points in several contexts. There was no difference with DeepSeek's file,
GPT-2's, or Llama 3's pattern. `regex` is pinned for that: its latest release has Unicode 18, and differed on 6,477 code points. Two differences remain. An NFC normalizer
differed on 47 code points, and SmolLM2's `Digits` step on 336. Those that we looked at were all added after Unicode 14, which is Python 3.11's. Real engines tokenise their own prompts.
