# A full disk

**Problem.** A test from outside filled the state directory for 20 s. Ninety seconds after there was room again, the store still took no writes, and every
`/health` said 200. NATS logs `Critical write error`, stops that stream for good, and stays up. Our health check only looked for its greeting.

## Options

Only the last was built, so the others were rejected by argument.

| Option | Why not |
|---|---|
| Stop the server before the disk is full | Another program can fill it between two looks, and quotas and read-only disks do not show in the free space |
| Keep a ballast file to delete | It buys seconds, and whatever filled the disk takes those too |
| Poll NATS's `/healthz` | Its monitor has no lock and tells a great deal, and it also fails in every election |
| Restart it from the supervisor when writes fail | It cannot tell a broken node from a lost majority, and Kubernetes has no such supervisor |
| **Read its log through a pipe, kill it at the first storage error, and start no server until the disk takes a write** | |

The log file was no use, since it was on the same disk: ours ended in the middle of a line. SIGKILL was chosen over a clean stop because a crash is the case that the
audits have tried thousands of times. Matching log lines is brittle, so a test makes a real server fail. Only lines of the storage layer count, since others quote strangers.
The price is one small Python process beside each server.

Health is now a real write through that node. Schedulers write their coverage every 2 s anyway, so they report the same for the store as a whole, on Kubernetes too.

## Measured (live)

Two clusters on a 1 GiB tmpfs, with the store audit's nine writers. The disk was filled ten times each, for up to 6 s and once for 70 s. The audit found no confirmed write missing,
of 19,415 attempted. Some fills were too brief to fail a write. After the others the store was whole, and checked, 8 to 15 s after there was room.

## Relatives

- NATS took its storage limit from the space that was free at its start, and our streams reserve their whole size. We inferred that a restart on a fuller disk could refuse them, and set the limit to the disk's size.
- A scheduler that could not create its next log file did not ship the last one, and could not start at all. Records held in memory did not go back to the disk while the store was away.
- The link emulator's watch raised each second, and a node whose log file could not be created did not start.
- `cluster.json` was already written again until it succeeded.
