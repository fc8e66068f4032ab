# Starting real engines

**The problem.** A fleet with real engines had to have no controller, since only the emulated cloud and Kubernetes could rent a pod, and neither could start vLLM.
Every site starts engines differently, so the provider runs two shell commands that the operator writes.

| Question | Options | Chosen, and why |
|---|---|---|
| What does `start` start? | The engine alone, printing its URL; or the engine and its pod | Both. Otherwise something of ours would have to run pods on machines that we know nothing about |
| How do we know what exists? | A third command that lists; or the cluster's own membership | Membership. A list command is the hardest of the three to write well, and a pod's health check says more than a process list does |
| Where do the commands live? | The fleet file; or a file at the controller | At the controller. The fleet file is published to the store, and publishing should not run code |
| How is a deposed leader fenced? | Trust the lease; or write each step to the store first | The store, by compare-and-set with the term. A command that was already running cannot be fenced, so a pod that turns up after its end is stopped again |
| Under `up` too? | | No. `up` promises to stop all that it started, and a controller must not stop its engines when it stops |

## What went wrong

- The first live test never scaled up, and was right not to. Its stand-in engine took 0.1 s for a batch of any size, so twelve clients were all served on time.
- The second did, and the new engine never served. The controller had launched it as a *prefill* pod, which is useless without a KV connector. Real engines now keep the fleet file's ratio of roles.
- A pod whose engine had died told the controller that it was well. It now reports as draining, so it is replaced after three minutes.

## Measured

Live, with vLLM 0.32 on two shared cores, the tiny model, `dpp` and 2 s slots: the first engine served after 44 s. A second was started 4 s into the surge, served 74 s later, and was
stopped 26 s into the lull. All 349 accepted requests completed. The 26 that were compared matched the surviving engine's own replies. A second run, with KV events, took 36, 3, 38 and 17 s, and all of its 550 completed. No GPU was used, and no second machine.

Once by hand, on stand-in engines under six streams: an engine and its pod were killed, a pod was drained, the controller was killed just after the replacement's start, the store's only disk
was erased, and another engine was killed. Each killed one was replaced in 29 or 30 s, no name was started twice, no engine was left over, and all 403 replies were exact.
