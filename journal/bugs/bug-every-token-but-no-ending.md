# On a starved scheduler, a stream can get every token and miss its ending

**Status:** open

**Found by:** live runs of `overloaded_servers_miss_deadline`.

**How it showed.** With the whole cluster on one core and 20 requests a second, 2 of 217 accepted streams had every token and no ending. Others waited up to 30 s for theirs, some before any fault.

**Cause.** The script's client leaves a connection that is silent for 1 s, which happened while endings waited for their records. It then gives each resume 1 s for its status line, and never more.
Of 192 resumes that were traced, 166 timed out before a status line, and none after one. The earlier misses, on two cores, were not recorded in such detail.

One reason for the first silence was found by reading. In a long turn of the loop, a scheduler sends keep-alives between requests, and that sweep left out held endings.

**Fix.** The sweep now covers held endings ([the journal](../a-leaner-reply-path.md)). A process that is not run at all still writes nothing.

**Test.** `test_it_gets_them_during_a_long_turn_of_the_loop_too` in `tests/api/test_record_safety.py` covers the keep-alives alone.

## The exact conditions of the limit

**On schedulers that are starved of CPU, a stream can get every token and still miss its ending.** It happens if its client leaves after a second of silence, and never waits longer for a resume's status line. Two of 3,650 streams also did after several faults together, which was not traced. Give schedulers cores of their own, and wait longer after each failed try. *Why:* A process that is not run writes nothing.
