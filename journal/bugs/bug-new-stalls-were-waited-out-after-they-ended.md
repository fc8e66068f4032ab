# New: After two partitions, a stream waited 34 s with every node well

**Status:** fixed

**Found by:** a developer, while exploring rival replies in virtual time

**How it showed.** A resume's one `Attach` was lost in the second of two partitions. Nothing more was sent for 34 s, and it got `resume_timed_out`.

**Cause.** Pods that are cut off twice look starved, so timeouts there allow for four of their stalls. A timeout kept that length
after the pods had been seen to keep running. A lost offer, or lost word that an attempt had ended, was waited for just as long.

**Fix.** When a region is no longer starved, its streams' timeouts go back to the usual. That resume now asks again 3.7 s after the partition, and completes.

**Test.** `tests/scheduler/test_starved_pods.py::test_what_was_lost_between_two_stalls_is_not_waited_for_once_the_pods_keep_running`.

**Cost.** One pass over the streams when a starvation ends. Pods must first run for as long as they stalled, 10 s at most.
