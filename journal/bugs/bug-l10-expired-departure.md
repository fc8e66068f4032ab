# L10: An expired departure made a whole disk look damaged

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** A member left, and its departure expired. The one whole disk was left out, and a restored one won: 10 of 10 writes were lost.

**Cause.** A missing key, a fallen count, and a file that NATS had compacted under the check were all taken for damage.

**Fix.** The count and the files' sizes are no longer consulted. Under L1's rule a key is not missed if there is a later message that neither replica
has, since that may have replaced it and expired. The tables in which that cannot happen are judged strictly.

A second look found three more ways for a whole disk to look damaged, each now with a test in `tests/cluster/store/test_replicas.py`. A dead
scheduler's coverage is retired by a write that expires, so that table is strict only for 47 hours. A full stream that a crash has cut back looked as
if it had room, so what its Raft log will write again now counts. And a replica that lagged while its stream grew stopped itself as it caught up, so
the old size holds for a minute.

**Test.** `tests/cluster/store/test_replicas.py::test_what_counts_as_lost[a member left, and its departure expired]`.
`expired_departure_outvotes_whole_disk` exits with 0.

**Cost.** None known.
