# One region of 1,440 servers, live

**The question.** The overload gate, tenants, cells, the registry of pods and several models had each been measured alone, and at size only in the
simulator or against played peers. Do they hold 3,667 requests a second together, on real processes, and come through overload, a flood and
restarts with every bill right?

**Why it needs many machines.** 40 schedulers take about 0.6 of a core each, and 1,440 pods take 5 cores and 28 GB before any request. With serving and load
generators we expect 60 to 70 cores, and over 100 at twice the load. A smaller region has fewer than ten cells, and pools of a few servers for most
of the dozen models, which is another question. So the plan is 20 machines of 6 cores, each with two schedulers and 72 pods.

The first run, on 20 machines of 8 cores, was short of CPU. So the same question goes to 40 machines, with five more for the store.
