# New: After a restore of the store, a pod was started twice

**Status:** fixed in part, and the rest given up

**Found by:** an independent tester of the operator's tools

**How it showed.** The store was backed up while a `start` command ran, and restored later. The controller ran `start` again for the
pod, which was serving. The second machine took the name, and the first was never stopped.

**Cause.** The controller took the desired state in the store for the whole truth about what it had started.

**Fix.** It keeps the last desired state that it acted on, in memory and in `--state`, and takes from that each start and ending that the store lacks. Any
controller takes an ordered pod that is already a member as booting.

The first fix kept it only in memory, and used it only if the store's revision had fallen. But `store restore` raises every revision, and its steps restart every controller, so that covered only a disk that was rolled back.

That leaves a machine which has yet to join, when the next leader has another disk. Nothing that it can ask knows of that machine:
the store has forgotten, and the commands have no way to list machines. Such a name, or one that was started and stopped since the backup, can be used again.
The leader sees the same store, members and reports whether or not that `start` ran, and must run it if it did not. So only the command can tell, and the shipped
`deploy/commands/start.sh` now does nothing for a name that has a machine.

**Test.** The tests of a restored store in `tests/providers/test_commands.py`. The case in which nothing knows of the start is expected to fail. For the shipped command, `tests/deploy/test_start_and_stop.py`. Its `RUN_DIR` is a symbolic link, which a tester found that neither script followed to the slots.

**Cost.** One synced write of a file for each change of the desired state.

**Known issue.** If the store is restored from a backup while a rented pod has been started but has not yet joined, and a controller with another disk then leads, `start` can run again for that name, so make `start` do nothing for a name that has a machine, as the shipped one does.

**Given up.** The leader sees the same things whether or not that `start` ran, and each thing that it could do is wrong in one of the two cases. These were argued, and not built.

| The leader could | What then breaks |
|---|---|
| Run nothing | If `start` had not run, the pod never comes |
| Use a name that no earlier term can have used | If it had, the first machine is rented beyond `max_pods`, and no `stop` is run for it unless it joins |
| Run `stop` and then `start` | `start` still runs twice, and a pod that serves but has yet to reach the restored store ends undrained |

Running `start` again is the only choice that a command can make right in both cases.
