# Migrating the request log

All figures are live, on three cores of an AMD EPYC.

## The problem

The old request log stored records, and worked out an answer at each look-up, by rules that took 700 lines. The new one stores
a verdict. An answer that was given as final must never change, and the old records name no tenant and no model.

## Options

| Option | |
|---|---|
| Keep the old reader for old ids | No migration, but two designs in the serving path for good, and no usage for old requests |
| Translate old records into facts, and let settlers decide | The new rule differs from the old in ranks, plans and timelines, so final answers would change |
| **Run the old rule once, and store its JSON in a verdict** | Chosen. The answer is the same by construction, and settlers count it like any other |

The first two were argued and not built. What is kept of the old code is its formats and its pure functions. Asking the other
schedulers, which was most of it, has no meaning once they have all stopped.

## Decisions

**Idempotence comes from the new log.** Only a request's first verdict counts, so writing one twice is harmless. A note of
progress in the store only saves time. A test kills the migration after its first write, then its second, and so on, without
letting it hear the reply, and then compares answers and usage.

**Leftovers go through the store.** A killed scheduler's own log is on its own machine, and may hold the completion of a
request that the store shows as cancelled. Since the first verdict is for good, a request with no final answer waits until
every such disk has been read, or an operator gives up on it. The leftovers get a stream of their own, because a full old
stream would have dropped its oldest records to take them.

**The tenant is found from the id's signature,** by trying each published tenant's name, the last one found first.

**Each stream is read twice,** first to learn where each page ends. Reading page by page would take three round trips for each,
and a quiet fleet has tens of thousands of pages.

**`up` waits for it.** In the background, a look-up could have said `unknown` of a request that had been final. `up` must also
start without the store, so it decides from its own files whether anything is pending.

## The frozen state directories

`tests/migrations/freeze.py` made six, with 0.2.0 and the release after it: the `laptop` fleet stopped and killed, and a
cluster without `up` killed. For the killed ones the store was frozen first, so that five requests are only on schedulers'
disks. They take 0.6 MB together.

- A fleet file would not do for `up`. It is known by its inode, so an unpacked copy counts as newly written and replaces what
  was published. The built-in fleet has no such identity.
- **A wrong guess:** that the old release, started again on a copy, gives *the* answer for the requests that nobody had looked
  up. The first test failed on the unchanged old reader. A final answer was a prefix of the page, so its timeline depended on
  which scheduler shipped its leftovers first. Answers that had been given are compared in every field, and the others in
  status, usage and pods.
