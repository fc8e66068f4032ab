# A stream got no empty event while its ending was held

**Status:** fixed

**Found by:** the check of clients' records against the promises

**How it showed.** While no recorder could be reached, streams of Messages and Responses had only comments for 15 s. In healthy runs, 5.5 s could pass between events, against the promised 5 s.

**Cause.** The writer sent no empty event after a reply's last token, since that event's id would have said that the reply went on. It also timed the 5 s from the first keep-alive after a token, and sent the event only with the first keep-alive after that.

**Fix.** An empty event repeats the last event's ending in its id. The 5 s run from the last write, and the event takes the place of the last keep-alive before they end. These two dialects no longer hold a passthrough's last event back, since only their endings say that a reply is finished.

**Test.** `tests/api/test_held_endings.py`, which also resumes from such an event.

**Cost.** None that we could measure.
