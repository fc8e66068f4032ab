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

## What large bodies cost

`python -m lanternfall_lab.studies.large_images`, live on four cores, with the stand-in engine. Each time is the median of five requests, and each cell
has the range of three runs. A *wait* is a node's slowest answer to another caller meanwhile.

| Body | Chat, Messages or Responses, ms | Through the front, ms | Wait at the scheduler, the pod and the front, ms |
|---|---|---|---|
| 500 bytes | 77-86 | 79-85 | 2-10, 3, 2 |
| 1 MB | 111-124 | 123-132 | 3-4, 5-6, 2-6 |
| 5.8 MB | 335-376 | 352-389 | 9-12, 11-15, 11-12 |
| 31 MB | 1,760-1,910 | 1,928-2,070 | 37-63, 69-94, 65-70 |

The stand-in spends about 330 ms on each of its three calls with 31 MB, most of it in decoding the PNG.

- **The worst gap was not in the bytes.** At first 5.8 MB took 2,260 ms, and 31 MB 4,300 (one run). I guessed at lost pieces. In fact the pod took the engine's time on images for
  its own slowdown, reached 4.3, and then declined every tenant's offers for two seconds. So no slowdown is measured while a batch has images, and the health check allows such a batch longer.
- **A message to a pod may have 16 MiB, and its queue drops all beyond 32.** So images travel in the pieces that long prompts use on links, and those are paced within a region too.
  With a 1 Gb/s link on the way, 31 MB takes 10 s, since it crosses twice: to be rendered, and with the offer. Another tenant's first token there rose from 0.31 to 0.77 s
  behind half a second of queued pieces, and to 0.46 s once only one piece was queued (one run each).
- Pieces that are views, and not copies, cut the scheduler's wait at 31 MB from 119 ms (one run) to 37-63.
- **Opening a file is not always cheap.** Pillow took 7 s over a PNG with 1.9 million empty chunks before its pixels, and 1.8 s over a JPEG padded with zeros. A count of its reads refuses them in 89 and 24 ms.
- Lenient base64 skips unknown characters, so a JPEG in the URL-safe alphabet could become another picture. Only white space is skipped.

On real SmolVLM-256M in float32 on one core, a 12-megapixel JPEG of 4.8 MB took 33.5 s through us and 33.8 s directly. Repeated with a seed, it took 1.2 s against 0.7 (one run each).

## What a second tester found

Each figure is from one run on a busy machine. The first three rows are from SmolVLM-256M, and the rest from the stand-in.

| Fault | Now |
|---|---|
| One `/tokenize` of 41 KB, with five blank PNGs of 67 megapixels and no key, took an engine's API server from 1.1 to 7.4 GB. The scheduler asked again every few seconds, and the engine decoded every copy. After five more from a tenant, the engine failed a pod's examination for minutes | Images need a key. A pod renders one chat with images at a time, and ignores a repeat. Five at once added 2.6 GB |
| A PNG whose second chunk of pixels was broken got `502` after four tries, which counted as the engine's failures. Pillow raises `SyntaxError`, which vLLM answers with `500` | The scheduler checks a PNG's checksums. Of 135,000 mutated files, none that passed made Pillow raise what vLLM does not catch |
| A GIF of 37 bytes made Pillow fill 169 MB as it opened it | Pillow's own limit is set to ours, so it fills 67 MB at most |
| A pod counted only tokens. Each stream with 31 MB of images took its agent about 68 MB, so 30 would pass the chart's 2 GiB | It holds 512 MiB, and half of that for one tenant. Of 28 such streams two pods took 16 |
| A request that no pod had room for was offered again every 30 ms, images and all | It stops waiting once 256 MiB have been offered |

## No whole copy on an event loop

With six clients sending 31 MB at once, the scheduler's longest wait was 103-168 ms and a pod's 134-356 (two runs, on shared cores). The waits were single calls that hold the GIL over 31 MB: decoding the body's JSON took 31 ms and was done twice, a call's key took 60 ms, and a pod copied the chat at least three times.
Images now leave a body before its JSON is decoded, travel beside their message, and are written to the engine in parts.

A model that had not written that ran `studies.image_crowd` for 25 s a row, once each, on four cores of a full machine with at most 1% of steal time. The quiet tenant's pod sends it tokens every 200 ms.

| Clients that send 31 MB | The quiet tenant's gaps, ms: p99, longest | The longest wait, ms: scheduler or front, pod | Uploads: served, refused with `429` |
|---|---|---|---|
| None | 204, 240 | 7, 8 | |
| Six | 211, 216 | 35, 24 | 88, 45 |
| Six, through the front | 221, 249 | 24, 49 | 78, 35 |

It also sent 90 chats with images of up to 19 MB to real processes, in each dialect and six spellings of JSON, some chunked, gzipped or through the front. Every file that reached the engine had its checksum. One chat was refused, by the limit on inflated gzip.

## What stands in the way

- A chat's images go to a pod twice, and to an engine two or three times. The pod that rendered them could keep them for the offer, if plans preferred that pod.
- The cost model has no term for the encoder, so plans and SLOs take an image for as many tokens of text.
- No pixels are decoded. A file that is slow to decode costs the engine that time, within the limit on pixels. Other images wait behind it, and once in two runs its pod took no new work for a while, since a health check was slow.
