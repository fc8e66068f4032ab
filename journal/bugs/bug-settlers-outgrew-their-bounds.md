# Four faults of a large fleet's settlers

**Status:** fixed

**Found by:** a model that read the code. Another showed the first three.

| How it showed | Cause | Fix |
|---|---|---|
| A controller passed the chart's 1280Mi within 20 s of a backlog | Each partition could hold 900 MB of requests and 256 MiB of entries | A node's settlers share one such bound, and the limit is 4Gi |
| A request took 34 to 42 µs and not 17, a month after one `recorders --retire` | Any retirement closed the quick way to a verdict | Only one that could have saved a resume of that request does |
| Settlers' processes died as they started, and no alert fired | Ages came only from the last process's report | The node keeps them, and gives each next process longer to start |
| By reading: reads over a small quota would miss their 5 s for ever | A read in bulk was always 4 MiB | It keeps to the reader's size |

**Test.** `tests/records/test_slow_store.py`, and `tests/cluster/store/archive/test_archiver.py`.

**Cost.** A node with all four partitions holds a quarter as much of each, and so loads pages again sooner.
