# Handing over a port

**The problem.** SIGTERM gave a scheduler's streams a fixed 15 s. Upgrading two schedulers in turn broke 4 long stock streams of 4 (live), where smg, with 180 s, broke none.
A longer drain alone would close a lone scheduler's port for minutes. We chose 300 s: 6,000 tokens at 50 ms each.

## Who serves the port meanwhile

Only the last option was built. The others were rejected by argument.

| Option | Result |
|---|---|
| The successor starts at once under the same name, as Envoy's does | Pods address tokens by name. The recorder's disk, the link quota and the start mark go by name too, and that mark tells settlers that the earlier run's connections are dead |
| The successor keeps another name for good | Trios of recorders are lists of names, so every node would need a map of aliases |
| `SO_REUSEPORT` | Closing one of the sockets resets the connections queued on it, and a port given twice by mistake is no longer an error |
| The successor relays bytes to a sibling | There may be none, and its certificate may name another host |
| **An interim scheduler with its own name holds the socket** | No name runs twice, so no safety argument changes. It costs two drains. Chosen |

The interim takes a guest's quota lease. Under `up` on one machine it uses [the spare quota](two-nodes-of-one-name.md), since no name can run twice there.

## Connections that are already open

Requests on idle keep-alive connections used to get `503`, which only the SDK's retries hid. Each may now bring one more request for 6 s, just over the SDK's 5 s of reuse. Serving them
throughout would accept replies that the drain's end then cuts. A stream that ends during a drain had already promised keep-alive, so its last bytes are corked, and go with the FIN.

Our first draft bound the offering Unix socket anew after each hand-over. A quick successor could have looked in that gap, and failed to bind. That socket is now passed on too.

## Results

With retries off, the stock SDK saw no error through SIGTERM of a cluster's only scheduler, or through `--replace` (live). [Rolling](rolling-upgrades.md) has larger counts.
Of the campaign's seeds from 14,000,000, 150 of 150 passed, and in 118 the interim was retired (simulated). Those cover names, records and bills, and not the sockets.

The rollout test of the manifests and the live bench of drains now set the drain to the earlier 15 s. The bench's trace grew from 12 s to 30 s, since the second hand-over no longer fitted.
The simulated drain used to expect resumes, and now expects none.
