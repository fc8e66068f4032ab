# Recorders that had stopped in order stopped every verdict

**Status:** fixed, but for the requests that are open as signals stop all three of a trio

**Found by:** models that tested an operator's steps on live clusters.

**How it showed.** With both schedulers of one region stopped, cancelled streams of the other region stayed `unknown` and unbilled. So they did, for good, after `gates` was lowered from 5 to 2.

**Cause.** A recorder that has stopped looks as if it were restarting, and may then save resumes without the store. So verdicts waited for it.

**Fix.** The second recorder of a trio to stop closes, with the vote that a pod needs. The third then makes a quorum with it. Each recorder also tells the log that it has stopped.
Once all of a trio have, a scheduler whose fleet file lacks those nodes retires the trio, from where its marks end.

Closing all three would be simpler. But a fleet that was stopped in order could then save no resume until it reached the store. A scheduler cannot close them either: they might
start again on an old fleet file, cut off. A retirement is safe against that.

**Test.** `test_marks_go_on_while_two_nodes_of_a_trio_are_stopped` in `tests/records/test_departures.py`, and the two after it. One of its cases is an expected failure that had been removed while it still failed.

**Cost.** The second to stop takes up to a second longer, and saves no resume after its restart until it has reached the store. [A later entry](../a-trio-that-has-stopped.md) deals with all three.
