# Waiting at admission

vLLM serves a burst of 128 prompts of 2,000 tokens in 5 s. Through us 66 to 82 of them got `429`, because a request could wait only 2 s past its TTFT objective.
The contract allows that, but nobody would put such a front before their engines. Figures are live, on one CPU engine with a calibrated profile and no shedding.

| Option | Verdict |
|---|---|
| Have `calibrate` print a looser TTFT objective | Pods would then queue the burst, and every request behind it would be late too. It also confuses what we aim for with what we put up with. |
| Make the 2 s a setting, and keep each request polling by itself | The smallest change. But 6,000 waiting requests would plan 50,000 times a second, and be served in no order. Not built. |
| **A setting, and one queue of which only the oldest eight ask** | Chosen. It plans at most about 270 times a second, however long it is. |

All 128 are now served, in 7.6 s against the engine's own 5.0 s (one run, on a busy machine). Late work enters a pod only while less than 50 ms of prefill waits there, so the engine
gets smaller batches. That is what keeps a request that arrives behind the burst on time.

The default is a minute with real engines, and nothing with simulated ones, whose figures therefore do not move. Under lasting overload the queue is always a minute long,
so the requests that it serves are very late. An operator whose callers can go elsewhere should set 0.
