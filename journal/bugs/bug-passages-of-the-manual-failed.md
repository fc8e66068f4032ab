# Passages of the manual failed as written

**Found by** a model that followed the README and the manual to adopt release 0.4.0.

| Passage | What happened | Now |
|---|---|---|
| Adding an engine | The command lacked `--region`, `--store` and `--secret-file` | It has them, as `test_a_pod_added_by_hand_serves_and_finishes_its_stream_when_stopped` runs it |
| A price "needs no restart" | That of the fleet file does | The page says so |
| A drained pod is replaced under `up` | `up --engine` has no controller | The page says to restart `up` |
| A refusal exits with 1 | `drain` of the last pod exits with 2 | The page counts a missing `--force` as a mistake in the arguments. Scripts may rely on that status, so it stays |
| Keys carry over by `tenants list --json` | No command reads that output | The page says to copy the digests and settings into the fleet file. To copy only keys would drop a tenant's `geos` |
| "Run `node` for each node" | It showed only a scheduler | It names a gate's role, and says when `--engine` is left out |
| `status`: "since `up` started" | It said so with no `up` | It leaves that out if nothing was metered |

Only the first passage has a test. The others were checked by reading.
