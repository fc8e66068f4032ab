# Waiting at admission

vLLM serves a burst of 128 prompts of 2,000 tokens in 5 s. Through us 66 to 82 of them got `429`, because a request could wait only 2 s past its TTFT objective.
Our promises allow that, but nobody would put such a front before their engines. Figures are live, on one CPU engine with a calibrated profile and no shedding.

| Option | Verdict |
|---|---|
| Have `calibrate` print a looser TTFT objective | Pods would then queue the burst, and every request behind it would be late too. It also confuses what we aim for with what we put up with. |
| Make the 2 s a setting, and keep each request polling by itself | The smallest change. But 6,000 waiting requests would plan 50,000 times a second, and be served in no order. Not built. |
| **A setting, and one queue of which only the oldest eight ask** | Chosen. It plans at most about 270 times a second, however long it is. |

All 128 are now served, in 7.6 s against the engine's own 5.0 s (one run, on a busy machine). Late work enters a pod only while less than 50 ms of prefill waits there, so the engine
gets smaller batches. That is what keeps a request that arrives behind the burst on time.

The queue hid a shortage from the sizer, which had learned of one from refusals. In a live surge on fake engines, a second engine was ordered after 11 s with the old wait,
and with a minute's after 23 s in one run and not within 90 s in another. Schedulers now report the prefill that waits with them, which counts as a pod's queue does. Three runs then took 14 to 26 s.

## Starving

Late work gives way to work that can be on time, so a fixed number of clients who keep a pod busy can starve each other. The engine alone would refuse none of them.
Now a request that has used half of its wait asks as a new one does, unless a waiting request has been refused within the last whole wait, which shows a real overload.
Simulated, on one server, with prompts of 2,000 tokens, a wait of 60 s, default shedding and one seed:

| Load | Always giving way | **Not after half the wait** |
|---|---|---|
| 128 clients in a loop, for 200 s | 149 refused, 803 served, 549 on time | none refused, 808 served, 236 on time |
| 64 clients | none refused, 803 served, 549 on time | none refused, 750 served, 402 on time |
| 6.5 arrivals a second: on time a second, minute by minute | 3.1, 3.2, 3.1, 2.6, 2.7, 3.0, 2.8 | 2.9, 0.6, 1.0, 2.5, 2.5, 3.2, 3.0 |
| 11 arrivals a second | 3.2, 3.2, 2.5, 1.9, 3.4, 3.1, 2.1 | 2.1, 1.4, 3.2, 2.4, 1.7, 2.1, 2.6 |

So it costs a minute or two of goodput as an overload begins, and longer if the overload is slight. I chose it because an operator who allows a long wait has asked for finishing over punctuality.

## The default

The default is a minute with real engines, and nothing with simulated ones, whose figures therefore do not move. Under lasting overload the queue is always a minute long,
so the requests that it serves are very late. An operator whose callers can go elsewhere should set 0.
