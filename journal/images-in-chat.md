# Images in chat

**The problem.** Every route refused an image, though the same SmolVLM engine answered it directly. The whole system names
a prompt by its token ids: block hashes, event ids, chunks of a prefill, hand-offs, the shelf and the engine's cache
events. An engine gives every image the same placeholder tokens, so each of those would take two images for one.

## How an image gets into the hashes

| Option | Why not, or what it cost |
|---|---|
| Put the images' hashes in the root | Not built. The root is the cache salt, so an agent's new screenshot would lose its whole history's cache, in the engine too |
| Give `PrefixHasher.chain` extra keys, as vLLM does | Not built. It has seven callers, and a native loop. The offer, the cache index and the event id would each need the keys too |
| **Mark the tokens** | Chosen. The pod mixes the image's hash into the first four placeholders, and sets their top bit. No code that hashes or compares prompts changed |

An engine's cache event names each block's images and where they begin, but not where they end. So only a fixed number
of tokens is marked, and the pod can mark an event with no state. An event with an image and an unknown parent is dropped,
where one of text is looked for in recent prompts: its placeholders would match any image's.

Only `/v1/chat/completions/render` says where the images are, so images need `--enable-scale-out`. That route returns the
pixel tensors unless `return_mm_kwargs` is false.

vLLM's processor and encoder caches ignore the cache salt, so their timing would show one tenant which images another had
sent. The scheduler therefore gives each image a `uuid` of its SHA-256 and the root. Marks leave the root out, because an event
id must outlive a change of cache domain.

## Why its KV cache stays put

Chunks, hand-offs and fetches are one-token requests on token ids, and vLLM takes an image only with the chat's messages. A hand-off of the
whole prompt could go through the chat route, but the images would have to reach both pods, and both engines would preprocess them. It
was not built. One pod does both jobs, and no engine is ever sent a marked token, so nothing can match KV cache by placeholders.

The messages travel beside the passthrough's fields, and not in them. Those fields are decoded several times for a request, and `Sampling` is in
the event id's fingerprint, where a new field would break resumes across a roll.

A decode pool refuses long prefills, which would have left a long chat with images no plan in a large region. So a server outside the pool may keep such a stream.
