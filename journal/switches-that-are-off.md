# Switches that are off by default

**Problem.** Each such switch should say in the code what it gains, why it is off, when to turn it on, and which entry here
covers it. A script read all 76 such comments. In 19, the reason or the entry was missing. Reading the settings and the
commands' options found seven more switches with no comment.

**Choice.** None of these was a race between designs, so they share this entry. The reasons were worked out afterwards, from
what the code does, and **no gain below was measured.**

| Switch | What it gains | Why it is off |
|---|---|---|
| `node --rented` | The pod uses one of `max_pods`' link quotas, and waits for no lease | Only a controller keeps the count of such pods within `max_pods` |
| `node --log-to-stdout` | A container's collector gets the log | Outside a container nothing may keep stdout |
| `up --until-stdin-closes` | The cluster cannot outlive the program that started it | It would stop at once where stdin is empty |
| `publish --check` | A dry run | It publishes nothing |
| `publish --force` | A change goes through while the store still lists dead nodes | It skips the check that running nodes can take the change |
| `calibrate --peer` | The speed of a hand-off is timed, and not assumed | It needs a second engine with a KV connector |
| A model's `min_pods` | Its first requests wait for no change of model | The pods idle while it has no traffic |
| `bench --history` | `check` can judge each promise afterwards | The file holds every token |
| `--smear` | It undoes bursts that a trace's logging made | It changes the trace, and would hide real bursts |
| A baseline's `decode_overlap_weight` | A conversation returns to the decode pod that has its cache | It needs a split, and racks by default have none |
| `mooncake`'s `least_fetch_tokens` | Fewer small fetches | No value is known to help |
