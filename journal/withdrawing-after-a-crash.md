# Withdrawing a completion after a crash

## The problem

A completion is saved before its ending is written, and waits a round trip for its far copy. A scheduler that was killed in that
wait left a completion with no receipt, which was billed as `completed`, in doubt. In 12 kills of a `laptop` scheduler at 90
requests/s, clients got 833 unstreamed replies and 877 were billed, and 41 broken streams were `completed`. A stock SDK repeats
such calls, and so pays twice.

The opposite error is worse: a reply that arrived must be `completed` and billed, after any kill, loss of power or partition.

## The options

| Option | Why, or why not |
|---|---|
| No receipt and a restart mean `unknown` | It billed 867 of 867. But a receipt leaves after its ending, and on starved cores 4 of 16 completions with no receipt had arrived |
| Send the recorders a note just before the write, and take a missing note for an unsent ending | Not built. A note is lost, though its ending arrives, if the scheduler is cut off from its recorders and then dies, or if they all lose power before the next sync. The first is likely, since a scheduler that is cut off releases its saved endings after 0.75 s. It also costs four messages for each batch of endings |
| Wait until that note is saved | Not built. It is safe, but a crash during the note's sync bills as before, and every ending waits longer |
| Believe a missing note only if a recorder saw the scheduler's connection close in order | Not built. It is safe, but proves no more than the last option does, and needs new messages and marks |
| Keep the note in a file on the scheduler's disk | Not built. A stalled disk would stop streams, and a disk that has gone back would lack a note that was made |
| **Keep the note in shared memory** | Chosen |

As a completion is saved, its scheduler puts a ready withdrawal in a slot of a file in `/dev/shm`. Just before it writes the ending,
it clears the slot. Its next run records the withdrawals that are left. Shared memory is either just as the process left it or gone,
so the evidence is never stale, and a verdict changes only on evidence that was found.

A withdrawal is an ordinary fact: `cancelled` and unsent, with the reason `scheduler_lost`. So no stored format changed, and no
fact has to promise a note. This release reports it as `unknown`, as it does any stream that died with its scheduler. A settler of
0.3.1 says `cancelled`, with the same bill. A scheduler of 0.3.1 leaves no withdrawal, so its requests settle as they did.

## Measured

The same 12 kills, live, once: clients got 840 unstreamed replies, and 840 were billed. No broken stream was `completed`, and none of
the 1,684 replies that arrived was in doubt.

A completion costs two writes to shared memory, and no message or stored byte.

## What is left

The reply stays `completed`, in doubt, if the machine or the Kubernetes pod is lost too, if the next run is not heard within the
30 s that a verdict waits, or if the kill falls between the note and the write. The first two look just like a lost receipt.

## The exact conditions of the limit

**A reply can be billed as `completed` though its client saw no ending, if its scheduler's machine is lost just then.** So it can if that scheduler stays dead, frozen or cut off for 30 s, or loses its `/dev/shm`. The record has `usage_in_doubt`. Use a client that resumes. *Why:* Only that machine knows whether the ending was written, and a reply that arrived must be billed.
