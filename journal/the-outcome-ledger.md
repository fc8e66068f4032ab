# The outcome ledger: pages, and verdicts written by readers

**Problem.** Any scheduler must say what became of any request, with one final answer that never changes, even if the
request's scheduler never returns and the store comes and goes. At 25,000 requests a second nothing may be written to the
store for each request, and nothing may read everything.

## Options

Only the last was built, so the others were rejected by argument.

| Option | Why not |
|---|---|
| A key for each request | 50,000 synced writes a second; NATS takes about 10,000. |
| One log, and an indexer | A process whose work grows with the fleet, and that must itself be made highly available. |
| Batches by the time of writing | A reader cannot tell from an id when the request ended. |
| A reaper that closes overdue requests | It must read every acceptance, and it races with the owner's return. |
| **Pages named in the id; the first final record wins; readers write verdicts** | |

A page is up to 4,096 requests or 20 s of one scheduler. It is only ever appended to, so "the first final record" needs
no compare-and-set, and a lagging replica can be short but never wrong. The id is signed, so it proves by itself that a
request was accepted, for whom, and until when. Nobody can observe an outcome without asking for it, so the first to ask
after the deadline can be the one to write it.

Each record is written to the spool before the client is sent the bytes that it describes, so `kill -9` loses none. Syncing
happens only while shipping is behind, or before a scheduler vouches for a record that the store does not have.

## Measured (live)

- At 400 requests a second on one scheduler, shipping every 0.5 s: 107-114 records a message. We had hoped for several hundred,
  but endings are spread over the pages of the last minute.
- 528 bytes a request before compression, with a small test plan. Compressing costs 2 µs a request.
- The first look-up on a full page of 3,000 requests takes 9-12 ms, and later ones 1-2 ms (one local store node). The first
  version decoded the whole page and kept eight; it now keeps the bytes and searches them for the id.
- Two runs on `laptop` (one with TLS) of 1,200 streams in 60 s, with a fault every 6 s: schedulers terminated, killed and
  frozen; store nodes killed, wiped and frozen; a decode pod killed. All 2,400 streams were exact, and all were `completed`,
  final and correctly counted afterwards. Each was also looked up at a random scheduler the moment that it ended:

  | Answer at that moment | Plain | TLS |
  |---|---|---|
  | `completed`, final | 954 | 793 |
  | `completed`, not yet final | 198 | 343 |
  | the chosen scheduler was down | 41 | 54 |
  | `503` | 6 | 9 |
  | a stale `running` | 1 | 1 |

  Those look-ups took 0.46-0.48 s at the median, since making an answer final crosses the emulated regions several times.

## What is left

(Verdicts have since changed: see [saying unknown](saying-unknown.md).)

A stale `running` is possible when the only scheduler that knows is dead or frozen within half a second of the ending. The
reader now asks twice before saying so, which narrows this but cannot close it; the answer is marked not final. Closing it
means holding `[DONE]` back until the store has the record, which would put the store on the serving path.

With the store away we answer from the owner's disk, though that disk may yet be destroyed. Refusing every look-up would be
safer and less useful, so answers carry `final`, and only `true` is a promise.
