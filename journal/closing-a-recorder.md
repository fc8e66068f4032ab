# Which recorder closes as it stops

Verdicts wait for two recorders of every trio. A node that gets SIGTERM cannot tell whether it will be started again. If it
stays open and never returns, one more fault holds up verdicts everywhere. If it closes, it can save no resume until it
reaches the store. Tests of the operator's procedures and the campaign showed the first harm in four ways, and an earlier fix
showed the second.

| Option | Result |
|---|---|
| Every pod closes | Built earlier. Two pods that restarted without the store failed streams |
| Only a trio's last pod closes | Built earlier. Any other node that left was waited for |
| A peer goes on marking for the stopped recorder | Not built. A peer's cut-off former machine would be a quorum by itself, and so could give wrong verdicts |
| The first node to stop closes, with a peer's vote | Built and undone. [Every restart then risked resumes](bugs/bug-closed-scheduler-saves-no-resume.md) |
| The first pod to stop closes, with a peer's vote | Chosen. [To spare pods that nobody rents was undone](bugs/bug-closed-scheduler-saves-no-resume.md) |

A peer gives one vote at a time, so two recorders stay able to start without the store. The vote is on the voter's disk before
the recorder closes. That also ended a known way to a wrong verdict, in which a closed pod returned on an old disk before its
peers had read the log.

A trio that a new fleet file dissolves needs no such reserve. A node that leaves one says so in its mark, and the others then
close without a vote, and list themselves without a peer. A node on a new disk finds its former trios in the log. It says only
that it has nothing to ship, since its former machine may still be saving.

It costs a pod's orderly stop a read and an append in the store, for at most 2 s. A recorder
that closed, and restarts while the store is away, leaves its trio with no spare. Beside two peers of an earlier release it
gets no vote, and stays open.
