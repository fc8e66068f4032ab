# New: With one engine, a stream whose connection was lost between health checks was never tried again

**Status:** given up in part

**Found by:** an independent tester, on vLLM

**How it showed.** A relay before a fleet's only engine stopped forwarding on its open connections, and kept them open. New connections worked.
A stream then waited until its deadline. With two engines it went on after 3 s.

**Cause.** Silence was watched for only once an engine [had been away](bug-new-a-power-cut-that-no-health-check-saw.md), and no check had failed.

**Fix.** It is also watched for when, at three scrapes in a row, the engine counts fewer requests than the pod has open, and has none waiting.
A stream that has begun, and then stays silent for 4 s after the engine has taken a step, is tried again. One that the engine has preempted is waiting, so it is left alone.

A busy engine's counts can be short by chance. A request in a long prefill and an unstreamed reply are silent when all is well, so to fail those on that evidence
could keep them from ever ending. They are left as they were. Another tester found that such a call, on a pod of one lane, failed 9 of 9 other requests until its deadline. It holds that lane.

To fail a call with no token too, if the engine counts no request at all at three scrapes, was tried on vLLM and undone. The lost call then completed after 11 s. But a call that a relay
only delayed by 15 s looks the same from the pod. It was given up each time that it was sent, and missed a deadline of 30 s, where it otherwise completes in 15.5 s.

It was later put back with a wait that grows: 4 s, then four times as long after each call that is given up, for ten minutes. In virtual time a lost call
completes within 15 s. The delayed one is given up once and completes within 30 s, and the next takes its 15 s. That was not run on vLLM.

**Test.** `tests/engine/vllm/test_vanished_engines.py::test_a_stream_that_its_engine_does_not_count_is_made_again_if_it_is_silent`. The three tests after it have the other cases.
On vLLM the tester's case now gave the exact reply in two runs of two, after gaps of 7 and 11 s.

**Cost.** One probe every 6 s or so while the counts are short. Such a stream is tried again after about 10 s.

**Later.** A stream that has begun is now watched even while the engine has a queue. A first version dropped the counts too, on the argument that a preempted stream is ahead of the probe. A model that tested it showed that with `--long-prefill-token-threshold` the probe overtakes, so a sound stream was given up. The counts are needed again. `test_so_is_a_stream_that_is_lost_while_its_engine_has_a_queue` shows that. For other calls, the wait now begins at the first scrape that counts no request, and not at the third. Their tests have their first limits again, of 9 and 10 s.

**Later still.** A silent call no longer waits for the engine to be empty. It is watched once the engine counts no more requests than the streams that are flowing, since it cannot then be among them. `test_so_is_a_whole_reply_if_the_engine_counts_only_the_streams_that_flow` shows that.

**Given up.** Beside another silent call, or another client's, the counts do not say which call is lost, or that any is. The attempt to do without the counts, above, failed sound streams. To send a second copy beside the first was not built: it needs memory that a busy pod has promised to others, and it would double every long unstreamed reply on an engine with no fault.

**Without the counts of requests.** A stream that has begun is owed a token at each step unless it is preempted, and `vllm:num_preemptions_total` says whether any was. So it is made again if it has been silent for 30 s, that count has stood still since before its last token, and a probe passes it. That wait is long, since a proxy may buffer a stream that could not be made again. `test_so_may_one_that_it_has_preempted_for_any_time` guards the case on which the earlier attempt failed. That rule was not run on vLLM with a proxy, and an unstreamed passthrough gives no such sign.

To make a call again if it has given no token for 14 s, and a later probe passes it, was built and undone. A model that tested it on vLLM with `--long-prefill-token-threshold` showed that the probe passes every long prefill. A sound prefill was cancelled in two runs of two, and with prefix caching its second try was billed with 896 cached tokens. `test_a_long_prefill_that_probes_pass_is_made_once` guards that case.
