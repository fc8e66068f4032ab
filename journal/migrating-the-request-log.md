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

Two more are of 5dd928bc, the first commit with the new records: `laptop` stopped, and the cluster without `up` killed. They add
tenants that commands made, an alias, usage totals, the archive's files, facts that are only on recorders' disks, and a backup.

- A fleet file would not do for `up`. It is known by its inode, so an unpacked copy counts as newly written and replaces what
  was published. The built-in fleet has no such identity.
- **A wrong guess:** that the old release, started again on a copy, gives *the* answer for the requests that nobody had looked
  up. The first test failed on the unchanged old reader. A final answer was a prefix of the page, so its timeline depended on
  which scheduler shipped its leftovers first. Answers that had been given are compared in every field, and the others in
  status, usage and pods.

## Checked against the old releases under faults

Each old release served 4,000 streams on the `laptop` fleet, a third of them resumed, while three schedulers, two pods and a
store node were killed. Every accepted request was looked up, the cluster was killed, and this release was started on its
directory. One run each:

| Release | Final before | Changed | `unknown` before, and final as `unknown` now | Wrong tenant |
|---|--:|--:|--:|--:|
| 0.2.0 | 3,534 | 0 | 311 | 0 |
| The next | 3,666 | 0 | 0 | 0 |

That first `up` took 43 and 37 s, which includes the store's recovery from `kill -9`.

On a store of one node, 400,000 made-up requests took 34 s and 134 MB, and usage then had each of them once. So a full old log
of the target fleet, about 75 million requests, would take nearly two hours. It was not tried, and the work is not divided among
cores.

**A wrong guess:** any gap in an old stream was taken to put all earlier requests in doubt. A restore always leaves one at the
end, so a cancelled request became `unknown` in a store that had lost nothing. The old watermarks already say what a lost end has
taken, so only a gap with messages after it counts.
