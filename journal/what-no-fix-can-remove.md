# What no fix can remove

**The problem.** [The limits](../docs/limits.md) claimed that no fix could remove any of their entries. But several of their journal entries said only that an attempt had
failed, or that a fix would cost too much, and one described the fix. A bug that is filed as a limit gets no more attention.

**The rule.** An entry stays if it is a deployment's duty, or if an argument shows that no design could remove it. A failed attempt is no such argument.
A model that had written none of the entries read each one's journal, and looked for a design that its argument overlooks.

Most arguments have one form. Two runs look the same to some node, so it acts the same in both. A promise fixes its action in one run, and that action is the fault in the other.

## Arguments that held

| Limit | The two runs, or what else forces it | First given in |
|---|---|---|
| A cut-off region that loses its disks | Its disks last, or do not. It must complete replies in the first run, and no byte leaves in either | [its entry](bugs/bug-new-a-regions-disks-take-both-copies.md) |
| A stream's last tokens go free | A kill just before a write, and one just after, leave the same records. No bill may have tokens that were never sent. The size of the gap is a choice, but no size is zero | [its entry](bugs/bug-l12-a-restart-leaves-outcomes-unknown.md) |
| Two lost disks, or a restore, leave `unknown` | The lost copies had a resume, or had none | [its entry](bugs/bug-two-lost-disks-leave-outcomes-unknown.md) |
| A disputed completion is `unknown` | The client lost the first connection, or read it whole and then resumed | [its entry](bugs/bug-new-a-completion-outranked-a-later-error.md) |
| A late resume leaves `cancelled` | That resume comes, or never does. The answer must become final in the second run, and then cannot change | [its entry](bugs/bug-a-timeout-is-on-record-as-cancelled.md) |
| An ending cannot cross a partition | A cut-off region must complete replies, and an engine that does not repeat itself cannot make them again | [its entry](bugs/bug-a-lost-ending-cannot-cross-a-partition.md) |
| A very late resume times out | The reply completed, or its client was told that it timed out. A scheduler that hears from nobody who knows must still answer by the deadline | [its entry](bugs/bug-w11-end-of-reply-cannot-be-fetched.md) |
| An engine that slows misses a tight deadline | It keeps its speed, or slows after admission | [its entry](bugs/bug-a11-admission-overbooks-long-replies.md) |
| A stream outlasts a drain | A stream may last longer than any time that an operator allows | [its entry](bugs/bug-a45-a-stream-outlasts-a-drain.md) |
| A cut-off scheduler takes a revoked key | The key was revoked, or was not. It must serve in the second run | [its entry](bugs/bug-commands-overlook-a-silent-scheduler.md) |
| Each side of a partition allows a whole limit | The tenant sends to the other side too, or only to this one. In the second run it is within its limit | [its entry](bugs/bug-a44-a-burst-takes-several-buckets.md) |
| Two open resumes both complete | The client resumed on both sides of a partition, or only on this one | [its entry](bugs/bug-two-open-resumes-both-completed.md) |
| A restart beside a dead store node stops writes | The restarted node has its own disk, or an older copy of it that lacks a confirmed write. The page used to blame the lack of a majority, though two of three nodes run | [its entry](bugs/bug-h2-dead-node-and-a-restart.md) |

## Arguments that were missing

These were only implied, so they are written out here. A second model, which wrote none of them, has checked each.

**A reply is billed as completed though no ending was written.** Saving a completion and writing its ending are two steps on two machines. If the ending comes first, a crash between them
leaves a reply that was received whole on no bill. So the record comes first. Now let the machine be lost just before the write, or just after it and before any further message arrives.
Every survivor has the same bytes in both runs, and the second must be billed. A further message only moves the moment. A machine that stays away looks like a lost one for as long as it does,
so any finite wait has this case, and six hours is only the choice of that wait.

**A fleet that has lost most of its pods misses deadlines.** A loaded fleet accepts more work than any one pod could do by the deadlines. Let all pods but one be lost, with their KV cache.
No order of recoveries then finishes them all. Admission cannot tell that run from one with no loss, so to prevent it the fleet would have to accept only what one pod can serve.
This covers only misses for which the remaining pods had no time in any order. It does not cover [those after a starvation](bugs/bug-a24-overloaded-servers-miss-deadlines.md), which were never traced.

**A scheduler that can record nothing serves no resume.** Suppose that it served one, and the client saw the reply complete. Let that scheduler then be lost with its disk.
The other nodes have the same bytes as if the client had never resumed. They may wait for it for good, which one lost machine must not cause, or settle the request as unfinished, which denies a whole reply.
They could call every unfinished request `unknown` whenever any scheduler is lost, but would still bill too little. So a resume is first saved where it outlasts one machine.

**A look-up gets `503` while the store is away.** A scheduler that reaches the store may have given a final answer a moment ago, and then been lost. To a scheduler that is cut off from both,
that run looks the same as one in which no verdict was made. Any answer of its own could differ from the final one, which must never change. To copy each verdict to every scheduler first would let one lost scheduler stop all verdicts.

## Arguments that failed

Each of these was moved to [the known issues](../docs/known-issues.md), with a test that is expected to fail.

| Former limit | What its argument overlooked |
|---|---|
| A retired trio's late request passes for a repeat | It needs no list of every id. Numbers that count each scheduler's requests would do, and so would keeping the ids of only the hours in which that trio was away |
| A retired trio that was only cut off | The trio cannot be told from a dead one, but its hole need not end after a week. A correction could raise a bill once its resume arrives |
| A scheduler that is killed while cut off, with a bad disk | Shared memory can still take its facts, as it takes [withdrawals](withdrawing-after-a-crash.md). Only the loss of the machine is beyond help |
| Requests just after a restore are `unknown` | A mark could name the store that it was made for |
| A resume that times out unread, and finds no facts | It could record a failure with no prompt length, which the settler would fill in |
| A tight deadline beside other tenants | The other work could be refused or moved. The one attempt refused too much, which shows no more than that |
| A new fleet serves no resume | [Its entry](a-log-that-never-worked.md#options) has a design that "would serve everyone" |
| A whole tool call is reported as cut | The markers could be declared, or read from the model's template |
| A template that prints the time | The resume could carry the rendered time, or the engine could be given one |
| An engine that crawls keeps an unstreamed reply | The reply could be raced on an idle engine |
| A burst while both of a limit's arbiters are silent | Schedulers that reach each other could choose a third |
| Tries of one call get different replies for one bill | Its argument holds in a partition and after a loss. While the first reply is kept, it could be sent again |
| A fast clock bills under a later hour | A fact cannot be later than its arrival in the store, so its date could be capped there |

The entries on a lone recorder and on a half-removed trio had no argument either. Both are a deployment's duties, and have moved to that part.
