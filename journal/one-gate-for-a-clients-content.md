# One gate for a client's content

## The problem

The nodes kept bound content inside, but the shipped client and the front sent it abroad in five ways. Each call kept its own copy of the binding, any `200`
could lift it, keys went by their headers' bytes, an endpoint with no known geo counted as inside, and a binding that left no choice was dropped.
The campaign missed them, since its clients are its own and its bindings never change.

`tests/api/test_leaks.py` was written first. It puts each of four schedulers behind a proxy that notes every body, and draws 40 steps: calls with the key in five
spellings, changes of binding that reach only some schedulers, answers that are held back, broken streams, dead geos and hints. Its rule is that content goes
only where the latest binding that the caller has seen, or a later one, allows. It also requires that calls are served. 14 of its 20 stories failed.

## The design

`Endpoint.takes` alone says whether an endpoint may get content. Choosing, searching, hints and the last hope ask it, and `Call.next_try`, which makes every body, asks again.
`Bindings` is the only copy of a binding.

The hard part is to know which of two answers is the later.

| Option | Result |
|---|---|
| Trust an answer only if its call was sent after the binding was learnt | It needs no header, and fixes the case that was found. A scheduler that hears of the edit up to 3 s late still lifts the binding. Kept only for ties, and for schedulers of 0.4.0 |
| Keep each endpoint's last word, and intersect them | A change from `us` to `eu` leaves nothing, and a dead endpoint's word never goes |
| Lift only after some seconds | A cut-off scheduler lags for longer than any timer |
| A revision in each answer, as a pair that must be no lower in both parts | A scheduler that has a new command and lacks an unrelated publication would be ignored |
| **A revision, ordered by the date of the command's `geos` and then the publication's serial** | Chosen. A command overrides the file, so it goes first. [A restore](bugs/bug-a-restore-lowers-the-revision-of-geos.md) overrides both |

Only the last was built, so the others have no figures.

## What it does not cover

- A key's first request, and a try that had begun when the binding was learnt.
- `inference_geo` limits only the hints that a client follows. After a failure it may call any listed scheduler, as the manual allows: 2 of 102 bodies in one overloaded run.
  To prefer those inside would keep a stream from a scheduler abroad that can reach its pods when those inside cannot.
