# Keeping final answers true

[The fifth audit](audit-fifth.md) left two ways for a final answer to be false, and three smaller untruths.

## A reply whose end is lost on the way

A client reads one event of a short reply, loses the rest, and resumes near its deadline. It heard `deadline_exceeded`, "the reply did not finish",
while the record said `completed`, final.

**Which side is false?** A client that has everything and reads it again sends exactly the same bytes, and for that one `completed` must stand.
So the record cannot depend on the resume. The false words were the resume's: its scheduler said something about the request that it could not know.

Only the last option was built, so the others were rejected by argument.

| Option | Why not |
|---|---|
| Make `completed` final only after the deadline, and count a failed resume against it | It would deny the completion to the client that reads twice. No bill could be settled for ten minutes, and a resume can still come later |
| Ask the other schedulers, and fetch the rest from the pod if one completed it | Kinder, and worth trying. But it holds the client during the margin that is kept for a frozen scheduler, so one more freeze would lose the request. It also cannot help after the deadline, or across a partition |
| Fetch whatever the pod has finished | The pod may have finished just after the client was sent an error, and a resume must add nothing to a reply that has ended |
| **An error on a resume speaks only for its connection** | The client still lacks the end of a reply that it is billed for |

Every error on a resume now has `"request_status": "unknown"`, and running out of time there is `resume_timed_out`. The relatives were a resume that
comes in time and then runs out of it, `resume_mismatch`, and the two errors that the shipped client makes up itself. Records and metrics still say
`deadline_exceeded`, which is true of any request that ends as `failed` that way. The audit no longer excuses the case, and stages it at five delays.

## Coverage that outlives its records

The audit had only argued this one. Deleting a scheduler's last messages under a live connection produces it: `cancelled`, final, for a completed request.
It was worse than the 2 s that we had guessed. A scheduler checked its writes only after a call had failed, so an idle one whose connection survived never did.

Each coverage entry now names its scheduler's last message in every shard, and a reader looks for those before it says `failed` or `cancelled`.
That costs one read for each scheduler, at most once a second for each shard. Two things would have hidden the loss again. A later message replaces the
one that is named, so a writer that has not written to a shard for a second checks the old one first. And a restart forgets them, so the new process checks
and inherits those of its entry. This assumes that a store cannot lose two disks and be serving again within a second, with no call failing.

## The smaller ones

- **A deadline above a day was cut to a day.** Refusing it was the first idea, but any deadline from 2 s up is promised. A request id had 16 spare bits
  in its arrival time, so it is honoured now, and old ids read the same. Thirty years or more is reported as no deadline.
- **Fields of another route** get `400`.
- **`lanternfall_store_writable`** waited 8 s, to sit out an election. The alert already waits two minutes, so the gauge now falls at the first failed write
  or broken connection. Live, on six idle schedulers, that took at most 0.2 s when the store was killed, and 2.4 to 3.9 s when it was frozen: the wait for the next write, and its 2 s timeout.
- **A full store could change a final answer.** It drops the oldest records first, so a completion could outlive its acceptance, and the answer lost its plan. That is now `404`.

## Not done

The store's room is still shared by all tenants, so a busy one shortens how long the others' outcomes are kept. That gives `404`, never a false outcome.
A stream is what JetStream limits, so dividing it takes streams for each tenant, made and resized as tenants change.
