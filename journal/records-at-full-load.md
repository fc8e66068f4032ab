# The records at full load

**The problem.** The records could not carry 22,000 requests a second through an outage of the store, let alone 50,000. We had not seen it,
because our studies played two facts a request. A live scheduler writes 4.7, of 2,270 bytes in all: an open, a position after the first tokens and
every 10 s, a completion and its receipt. Compressed, they take 670 bytes of the log, and their verdict 230. The studies now capture a
scheduler's facts and play those (`studies/captured.py`).

Unless a row says otherwise, each figure is of one run, on four hyperthreads of a machine that others kept busy. No stored format has a new version.

## Shipping

One trio of the busiest region, with a real writer and real recorders on sockets and disks, and a stand-in for the store that answers in 0.1 s:

| The fleet's requests/s | Before | Now |
|---|---|---|
| 50,000, no fault | 36 s behind after 60 s, and each fact went 3.0 times | 2 s behind, and 1.0 times |
| 22,000, store away for 60 s | Never caught up: 210 MB at its return, and 480 MB two minutes later | Caught up within 60 s, and 1.0 times |

The right column includes a larger quota, 1.38 MB/s for each recorder in place of 0.88. Four times the old quota had not been enough by itself.
The changes were not timed apart. What each gains is by arithmetic, and `tests/records/test_shipping.py` counts it.

- **Each recorder ships for four schedulers,** which triples what a trio can ship. Dividing by batch would be simpler, but a page's facts would make three
  times the appends, and an append costs the store the same whatever its size.
- **A recorder that is overloaded says so, and its writers name another.** That pools a trio's quotas. We did not let recorders lend quota, since each
  then keeps to its own part of the link, whatever release its neighbours run.
- **Receipts cover files,** which cuts a backlog to a quarter. A file has no batch ids, so memory keeps 12 bytes for each batch. A recorder that restarts has lost those, and ships its whole files.
- **A recorder that is behind says so in its receipts,** and its stand-ins wait. Before, a shipper that was 2 s late tripled the load that had made it late.
- **Two shipments are on their way at once,** and each is under a second of quota, so that receipts keep coming.
- **Marks follow a backlog,** file by file. Otherwise every request on engines that do not repeat themselves would wait in a settler's memory until the last file had gone.
- **Far copies go to all of the nearest region's recorders,** four schedulers' to each. One gate had them all.

The first live run showed one more multiplier. On starved cores, batches were late, and so went to a trio of every region. Their shipper did not know of
those holders, so they got no receipt, and the log took 2,340 bytes a request. Now the shipper is told, and the next run took 1,230. That run also
had its recorders' disks in memory, and less competition.

## Settling

Requests for each CPU-second of one settler, with a store in memory, at 1,000 requests/s. Each is the range of three runs, and the four rows ran side by side.

| | Engines that repeat | Engines that do not |
|---|--:|--:|
| Before | 7,600 to 10,600 | 6,000 to 8,000 |
| A plain request keeps one fact, and skips `outcome` | 11,100 to 15,400 | 12,400 to 14,500 |
| And ISA-L in place of zlib | 15,200 to 18,300 | 13,700 to 14,800 |
| And an agenda for each page, so that a round looks only at what may be due | 13,200 to 15,900 | 15,000 to 17,400 |

The agenda is within the noise, and may cost the first column a tenth. We kept it for the second, which is the one nearer its limit: a partition of 50,000 requests/s needs 12,500.

| One request's facts | Bytes | Compress, µs | Decompress, µs |
|---|--:|--:|--:|
| zlib, level 1 | 713 | 20.4 | 9.2 |
| zlib-ng, level 2 | 708 | 13.3 | 4.3 |
| **ISA-L, level 1** | 713 | 4.4 | 3.6 |
| ISA-L, with only each leg's last fact of a second | 641 | 3.9 | 3.1 |

We meant to take the last row too, since a leg's last fact is said to stand alone. It does for a verdict. But a resume looks for the completion beneath
a withdrawal, and a look-up for the first open, so the log must keep them.

**CPU was not the first limit.** With the quick path, `studies.settling_model` at 50,000 was as far behind as before: 31 s after 60 s. It has Asia's delays, and reads 14 MB/s at most.

| Change | Usage is behind by, after 60 s |
|---|---|
| Rounds no longer wait for a save, and a second read begins where the first is likely to end | 30 s, and growing |
| **Four reads of exact ranges at once** | 18 s |

Entries differ so much in size that the guessed read mostly missed, and was thrown away. Ranges of sequence numbers cannot miss.

On engines that do not repeat themselves, whose verdicts wait 30 s, that model was 53 s behind after 90 s and **67 s after 135 s, and growing**. Its core was full.
That was before the agenda, and its thread also pays for collecting the study's own memory.

## Processes

In a fleet that is planned for 1,000 pods, a node's settlers run in a child process. A node of a new role would need a port, a quota and an entry in the member
list, which the release before could not read. A child needs none, and both releases still agree on who owns a partition.

Recorders still run inside schedulers and gates. A trio is named after its nodes and is reached by their names, so a recorder of its own would be a
new node, and a roll would regroup every trio.

## Quotas

A large region's records now count as 40 senders for each cell and its store as 5, in place of 20 and 3. At full size that makes 41.5 and 38.2 MB/s, and takes
36 MB/s from the 1,138 that were leased for KV cache. Nodes state those counts, and nodes of the release before make room for them.

## What is left

[The next entry](records-under-overload.md) has the runs on 32 cores, which missed, and what was done about them.

- `studies.settling_afar` plays the whole path, but has been run only at up to 3,000 requests/s, which fills four hyperthreads. At 2,000, with the store frozen
  for 75 s, totals were exact, the log took 1,160 bytes a request, and usage had caught up 105 s after the thaw, which was 60 s after the load.
  Appends that time out are sent again, so a backlog's shipments now halve with each failure. That was not measured.
- Pages of 4,096 requests would halve a busy fleet's appends, and make its look-ups read four times as much. We have not tried that.
- A store node's CPU goes by appends, and a busy scheduler has about 16 pages open. Shipping a quiet one's four pages once a second would save most of
  a small fleet's, but a final answer then took 3.2 s, where we promise 3.
