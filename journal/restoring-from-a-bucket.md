# Restoring from a bucket that is larger than the disk

## The problem

A node drops old settled records and its bucket keeps them, so after ordinary use a bucket is larger than any store disk. `store restore` copied
every message, oldest first. With a bucket of 401 MB and a disk of 320 MiB it said `nothing was restored`, and no key or total came back. It also read one
file at a time, and any error but a failed checksum ended it: a file that a lifecycle rule had just deleted or made cold, for example.

## What was built

The tables are merged first. They say where each log's unsettled records begin, and those are copied for every log. Each log then gets an
equal share of the room that is left, and fills it from the newest settled message back. The rest gets the marker with which a full archive
drops its oldest files. So look-ups and settlers needed no change: they already expire such requests, and bill none again.

The room is the archive's own limit, and not the whole disk. The node would drop anything more at once, after its peers had fetched it and it had
uploaded it all again.

| Other designs, which were reasoned about and not built | Why they lost |
|---|---|
| Choose the cut from the listed sizes, and merge forwards as before | Overlapping, empty and cold files make the estimate wrong, and a wrong one fills the disk. It must also try every cold file |
| Merge all four logs together by date | It gives one cut for all, but holds four logs' files in memory. Pages are spread evenly, so equal shares cut at about the same time |
| Take all that a stopped node's disk has, and cut only buckets | A month-old disk among the sources would pull in a month of the bucket |
| End the history at the first unusable file | One rotten file would expire every older request. Its range is marked as lost instead, as in an archive |
| Serve old look-ups from the bucket | The store would depend on the bucket to answer, and its index would have to cover it |

## Unusable files

My first plan was to pass over any file that fails. But then a bucket's outage in the middle of a restore would bring back a revoked key, with
exit status 0. So the rest is still restored, but the command exits with 1 if the bucket gave no definite answer for a needed file that no other
source covers. I let a refusal pass, since cold storage answers with one. That was [wrong](bugs/bug-a-refused-restore-succeeds.md), and it now fails too. A store that restores itself has no operator to read a warning, and so
waits in either case.

I had not expected foreign objects to matter. They did in three ways.

- One key such as `logs//today` fails obstore's whole listing. The restore now lists folder by folder around it.
- A stray copy of a file, in another folder, passed for a second store or a new stream.
- Another store's file under a valid name gave the stream its configuration. The manifest now does, and each file is compared with it.

## Measured

Three alternating runs of each version on four cores of a busy machine, with a load average of about 90 and no steal time to speak of. The bucket is a mock on loopback.

| Source | 0.3.1 | Now |
|---|---|---|
| 1,000 files of 20 KB, at 30 ms a read | 37.0 to 39.7 s | 3.2 to 4.0 s, of which 2.6 to 2.8 s are CPU |
| 32 files of 32 MB, in a directory | 8.2 to 11.1 s, in 422 MB | 7.6 to 9.8 s, in 606 to 666 MB |

The whole gain in time is from reading 64 files at once. That holds up to 128 MiB ahead, which is most of the added memory.

## Not done

- No real bucket was tried.
- Every node's copy of a settled message is read, though one would do.
- The listing holds each file's name, and the tables are held whole.
- A folder cannot be listed if it directly holds a key with a control character that sorts after `0`. It is left out, and the warning names the key.

## Lost totals whose records do not fit

A test on real processes served 2,000 requests of three tenants, spoiled the backup's oldest usage files, and restored onto a disk of 600 KB. One tenant's 166 requests vanished from the totals, with no hole to show it, since settlers count again only what was restored. Their verdicts were still in the backup.

So the restore now counts those verdicts itself, up to each partition's checkpoint, and keeps that checkpoint. The same test then had all 2,000. It costs a reading of the whole log, but only after such a loss. Three real nodes uploaded 400,000 requests (675 MB) to a directory. With half of its usage files deleted, a restore into 2 MiB took 8.3 s and 584 MB and gave exact totals, against 2.8 s with none deleted (one run each, on a busy machine). It remembers the last four million ids, and leaves out a verdict that might repeat an older one.

Two options lost, by reasoning. A warning alone leaves the operator to find a disk as large as the bucket. Counting to the log's end and dropping the checkpoint would make settlers doubt the requests that were still open.

A second reader found three faults in it, and each has a test. A verdict that one node's file had garbled was passed over, although the next file had it. A file that was deleted, and not only unreadable, left the totals short with no warning. And if a request's first verdict lay in such a file, its repeat was added to a total that already had it. The count now merges all copies, and names the numbers that none has. It leaves out a verdict that could repeat one in those numbers, if a surviving total reaches that far.

The count has since been [replaced](bugs/bug-a-recount-drops-long-requests.md), and totals that cannot be made up now [show a hole](bugs/bug-a-restore-shows-no-hole.md).
