# How the records work

[The docs](../docs/records.md) say how to size and repair the records. This entry has the mechanism, and the argument that a verdict misses no resume.
[recording-first](recording-first.md) has the designs that were tried.

## Facts

A *leg* is one connection of a request: the first, or a resume. Each fact describes its whole leg so far, so facts may
be stored twice, late or out of order.

| Fact | Written | What waits for it |
|---|---|---|
| The first leg's open | When pods have granted the request | A stream's `200`. After 5 s it gets `503` |
| A resume's open | When it arrives | Its tokens, until the fact is saved. Its `200` and keep-alives do not wait |
| A move | When a resumable reply on real engines goes to another attempt | The new attempt's tokens |
| A position | After a stream's first tokens, and then every 10 s. A recorder holds a note of it every 1.5 s, in case the scheduler dies | Nothing |
| An end | When the leg completes, fails or is hung up on | The ending of a completion, but not its last tokens. A resumable reply's error waits for up to 1 s |
| A receipt or a withdrawal | When a completion's ending has been written, or never will be | Nothing |

An ending is sent once its end is saved and another region has a copy, which takes one round trip to the nearest. After 0.25 s,
every region and the store are tried. If none outside answers in 0.5 s more, the region counts as cut off, and endings wait for
no far copy until one does. If the store is still away then, the region's recorders relay those ends to the other region, about
10 KB for each round trip. A completion that is still unsaved at its deadline is withdrawn, and its client gets `deadline_exceeded`.

While an ending waits, a withdrawal stands by in `/dev/shm`, and the scheduler strikes it out just before the write. After a crash, its
next run records those that are left, so their requests are `unknown`, and billed only for what was written.

## Recorders

A recorder appends batches of facts to `DISK/recorder`, syncs them and answers. It then ships them to the log in the store,
and deletes them. Recorders come in *trios*, and a fact is **saved** once two of one trio have it. A scheduler whose own
trio does not answer within 0.25 s, or 50 ms for a resume, tries other trios and the log itself.

Each recorder ships for up to four schedulers, which turn to another if it is overloaded. It sends the other holders a receipt. They ship only what has no receipt after 2 s,
and not while that recorder says that it is behind. So a backlog is shipped once too, but for the files of a recorder that has restarted.

Recorders run inside other nodes, unless a region has [gates that only record](records-under-overload.md#recorders-of-their-own):

| Fleet | Its recorders |
|---|---|
| Several regions | In each region, `scheduler-0`, `scheduler-1` and `gate-0`. With one scheduler, both gates, or else a controller or a pod |
| One region | The first two schedulers, filled up from the controllers, other schedulers, and pods if no controller rents them |
| Over 12 schedulers in a region | One more trio for each further 12 |
| One region, without three such nodes | The first scheduler alone. The store takes the place of the far copy |

So **give nodes the names that the fleet file implies** (deploying). Where no trio runs, schedulers write
straight to the store. That is just as exact, but without the store they then serve nothing.

| Trouble | What happens |
|---|---|
| One recorder of a trio is down, or loses its disk | Nothing. One on a new disk counts again once both peers have heard from it |
| Two are down | Facts go to another trio or the store. Requests that could have been resumed there, and did not complete, wait for their verdicts |
| Two lose their disks together | Requests of that time that could have been resumed, and did not complete, settle as `unknown` soon after their deadlines |
| The store is away | Recorders keep facts on disk: about 2 KB a request, for their own region and any whose nearest they are. They leave 256 MiB free, or a tenth of a small disk |
| A recorder restarts while the store is away | It cannot tell which ends on its disk have left the region, so it relays them all |
| A recorder's disk is full or stalled | It ships from memory, which holds 64 MiB, and sends no marks |
| A scheduler reaches no trio and no store | It refuses new requests with `503`, holds its endings, and keeps sending its facts. If it is stopped, it leaves them on its own disk for its next start |
| A file is damaged | Its intact batches are shipped. A file that cannot be read stays for the next start, and may be deleted |

To ride out 12 hours without the store, give a recorder 200 MB for each request a second that its region serves. The Kubernetes
manifests give schedulers 5 GiB. A gate has an `emptyDir`, so recreating its pod counts as a lost disk, which a trio can bear.

## Marks

To call a request `cancelled`, one must know that nobody served a resume of it. So a resume's open and a move carry a
timestamp, and every 2 s each recorder appends a *mark* to the log. The mark says that the log has all that the recorder took up to
2 s ago, and that it refuses earlier timestamps from now on. Any two recorders of a trio include one that has each saved fact.
So once two of **every** trio have marked past a request's life, the log has every resume that was served.

A recorder speaks only for the time since it started, so an old or empty disk does no harm. After an orderly stop it speaks
for the pause too, if a peer confirms that it did not run meanwhile. A look-up or a resume cannot
wait for marks, so it asks the recorders for what they still hold, and then reads the log.

Timestamps are in *the fleet's time*, which starts at the median of the schedulers' clocks and then keeps its own pace. It
never goes back past a mark. So a fleet that once ran with all its clocks ahead stays ahead, and comes round by 1 ms a second.

## Settling

The log has four *partitions*, the streams `records-0` to `records-3`. They hold 32 MiB for each pod, between 128 MiB and
16 GiB in all, and older entries are read from the archive. A request's id names its *page* of about a
thousand requests, so a look-up needs no index.

Each partition has a settler, which appends a verdict for each request when it is due. Settlers run
inside gates and controllers, or in schedulers if the fleet has neither, and `lanternfall status` names them. In a fleet
that may grow to 1,000 pods, they run in a child process of that node, with up to 2 GB of memory for each. Another node takes a
partition over about 15 s after its settler dies, or after one to two minutes in which it saved no checkpoint.

- **Only a request's first verdict counts,** and only once it is read back from the log. So a settler needs no disk and no lease, and a crash or a second settler changes nothing.
- **Each request is added once to the usage totals.** A total names the last entry that it includes, and changes only by compare-and-set. Totals are never trimmed.
- **A scheduler that restarts says so in the log.** Its open legs will never end, so they settle with `usage_in_doubt`. It says the same for an interim that has ended. One that is only silent is waited for six hours, also by a completion that has no receipt.
- **A resume's completion waits for the request's first leg,** which has its call key and its cache hit, or for marks that show it is lost.
- **A silent trio is waited for until it marks or is retired,** but only by the requests that need its marks. If the archive needs
  their room, the settler appends their facts again, so that the rest can be dropped.
- **A settler that is behind goes on appending verdicts,** but the totals grow only once it has read that far, as `counted_through` shows.
- **An entry that cannot be decoded stops its settler,** and `UsageBehind` fires, since skipping it would lose a bill.

### Repeated calls

Tries with one `X-Call-Key` and body are separate requests in one partition. The first to complete is billed, so its verdict
waits until each trio has shipped what it had by then. Later completions are waived, and so is an unfinished try if the call completed
by that try's deadline. There are three limits:

- A trio that has been silent for 15 s is not waited for. If the first try completed there, a later one carries the call's bill.
  That also happens while a completion waits for its receipt. An unfinished try waits for that completion's verdict.
- A partition remembers its last 4,194,304 calls. That is 12 minutes of 22,000 requests/s, or 46 hours of 100.
- In each partition, a tenant may have 1,048,576 tokens waived, and one more for every ten that it is billed. Further
  repeats are billed, or one key would buy any number of samples. This *credit* also pays for some prompts that got no token.
  A tenant starts afresh once 50,000 others have been billed since it was.

## Adding and removing recorders

    lanternfall recorders                       # each trio that verdicts wait for, and how far behind it is
    lanternfall recorders --remove NODE         # have the trio of that node close as its nodes stop
    lanternfall recorders --retire NODE         # stop waiting for the trio of that node

New trios list themselves, and when a changed fleet file regroups nodes, each closes its old trio as it restarts. A pod
closes its recorder when it stops in order, and so does the second node of a trio to stop, unless another has. So does the last, if the operator drains it. After a restart, a closed recorder saves nothing until it has reached the store.

Before you stop a region for good, give each of its trios notice with `--remove`. For a day, each node then closes as it stops in
order, and the trio leaves the list with no request in doubt.

Retire a trio if two of its nodes have gone without closing. Requests that were open since its last marks then settle in doubt.
The command refuses a trio that is less than a minute behind. In case it was only cut off, event ids name it for a week, and it
saves no resume of their requests. A request whose scheduler had not heard of the retirement settles in doubt. Usage has a hole for that week, unless `--stopped` is given.
A trio whose nodes have all stopped in order is retired by the first scheduler whose fleet file lacks them, with that hole.

If one recorder is dead and another crashes, the trio waits for the dead one's disk, and the list names that node.
Start it again, or retire it: that gives up only its disk, and the other two go on.

## Waits, faults and timers

```mermaid
flowchart LR
    S[Scheduler] -- facts --> T[Three recorders<br/>of its region]
    S -- a copy --> F[One recorder<br/>of the nearest region]
    T -- facts, marks --> L[(Log in the store)]
    F -. if no receipt comes .-> L
    L --> Z[Settler]
    Z -- verdicts --> L
    Z --> U[(Usage totals)]
```

A stream's `200` waits until its acceptance is saved, and gets `503` after 5 s. A resume's tokens wait until the resume is saved. A stream's position is saved every 10 s, and nothing waits for that.

A completion's ending waits until the completion is saved and another region has a copy, which takes one round trip to the nearest. If nobody outside answers
within 0.75 s, the region counts as cut off, and endings wait for no far copy. That can take 2 s longer if many batches were late in the last minute. If a scheduler crashes before it has written an ending, its next run withdraws
the completion, by a note in `/dev/shm`.

| Trouble | What happens |
|---|---|
| One recorder of a trio is down, or loses its disk | Nothing |
| Two are down | Facts go to another trio or the store. Requests that could have been resumed there, and did not complete, wait for their verdicts |
| Two lose their disks together | Such requests [settle as `unknown`](../docs/limits.md#statuses) soon after their deadlines |
| The store is away | Recorders keep facts on disk, and the store gets them all when it is back. They leave 256 MiB free, or a tenth of a small disk |
| A recorder's disk is full or stalled | It ships from memory, which holds 64 MiB, and sends no marks |
| A scheduler reaches no trio and no store | It refuses new requests with `503`, holds its endings, and keeps sending its facts. If it is stopped, it leaves them on its own disk for its next start |
| A new fleet's store has never worked | No trio can save a resume until the log has listed it. New requests are served, and resumes wait |
| A file is damaged | Its intact batches are shipped. A file that cannot be read stays for the next start, and may be deleted |

To call a request `cancelled`, one must know that nobody served a resume of it. So every 2 s each recorder appends a *mark*, which says that the log has all that the recorder took.
An unfinished request is settled once two recorders of **every** trio have marked past its life. That is why [a silent trio delays verdicts](../docs/operations.md#outcomes-that-stay-unknown).
The records' time never goes back, so a fleet that once ran with all its clocks ahead stays ahead, and comes round by 1 ms a second.

The log has four *partitions*, the streams `records-0` to `records-3`, and older entries are read from [the archive](../docs/backups.md). Each partition has a settler. Settlers run
inside gates and controllers, or in schedulers if the fleet has neither, and `lanternfall status` names them. In a fleet that may grow to 1,000 pods, they run in a child process of that node, with up to 3 GB of memory for each. A child that freezes is replaced after 20 s.

Each request is added once to [the usage totals](../docs/api.md#usage), and a settler's crash or a second settler changes nothing. Another node takes a partition over about 15 s after its settler dies,
or within two minutes if it is stuck. An entry that cannot be decoded stops its settler and fires `UsageBehind`, since skipping it would lose a bill.
