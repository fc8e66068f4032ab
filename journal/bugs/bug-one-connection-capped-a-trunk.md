# On a link that loses packets, one connection capped a trunk

**Found by** a model that tested streams across regions, with two network namespaces and a link of its own that delays and drops packets. Trunks brought this bug.

**How it showed.** With 1% loss, ten prompts of 6,000 tokens a second were sent to idle far pods, over a link that was nearly empty. Over four in ten got `429`.

**Cause.** Loss keeps a TCP connection's window small: at 1% it carries a few hundred KB a second between continents. A cell's prompts had been spread over a connection for each scheduler and pod, and now shared one.

**Fix.** A relay writes a batch to the first connection on which nothing waits for TCP's window. If there is none, it dials one more, up to 16. Batches may then overtake each other, which the cores and the trunk's ends allow.

| Code | Refused, in 35 s |
|---|--:|
| 0.4.0, with no trunks | 33 of 384 |
| One connection | 151 of 349 |
| Up to 16 | 30 of 329, and 76 of 401 |

These are single runs on a machine with three times as many ready threads as cores. So it is not shown that trunks now do as well as 0.4.0 there: a lost packet still delays whatever shares its connection.

**Test.** `test_a_trunk_takes_another_connection_only_when_its_first_has_no_window` in `tests/runtime/test_trunk_sockets.py`.

**Cost.** One system call for each batch, and up to 15 more connections each way for a trunk that has been backed up.
