# New: a final record had the usage of a reply that no client received

**Status:** fixed

**Found by:** an independent tester of real engines

**How it showed.** One region and the clients were cut off from the other, which had the store and nginx. The clients resumed and
completed their replies. The first connections completed too, into nginx. With bfloat16 engines that round differently, 16 of 16
final records had the first connection's length: 481 tokens, say, where the client had 641.

**Cause.** The first completion to be stored was final. That is right only if all completions of a request have one length.

**Fix.** A resumable completion on a real engine is tentative, and the latest connection's counts. A look-up makes it final once every
scheduler has answered, and no connection as late is without its ending. The question carries the completion, and each scheduler
holds later resumes to it, so one that is cut off afterwards cannot make another. Until then the answer is `completed`, not final, with
`usage_in_doubt`. If the records cannot show which reply the client has, it is `unknown`: two resumes from one event completed at
different lengths, or one was sent more than the completion had. A resume that hears of both replies is sent only the one that counts,
except in the last 1.5 s before its deadline, when it takes the first that is found.

A restart used to make a scheduler forget what it had been shown. It now writes that to a second write-ahead log, in `DISK/ledger.shown`, before it answers, and reads it back at its start.
A completion that is past its deadline is not written, and pushes out no other. Files go by size and not by deadline, so that a wrong clock cannot remove one.

Refusing the resume instead would have ended every such stream whose scheduler dies, since silence looks the same.

**Test.** `tests/api/test_two_completions.py`. In the tester's case on real vLLM, 0 of 16 records are now wrong.
The restart is `test_a_scheduler_that_is_cut_off_later_holds_a_resume_to_the_final_record[True]`, with `tests/api/test_shown.py`. It was not run on real vLLM.

**Cost.** Only for resumable replies on real engines. The first look-up of a completion asks every scheduler and writes to the store. While any
scheduler is away, or after one was killed with a resume of it open, it is not final for up to six hours. A look-up, or a resume of a completed
reply, waits 0.75 s for a silent scheduler. With the store away too, a completion that was not yet made final gets `503`. Each scheduler
remembers up to 65,536 completions. `AskOutcome` and a record's outline each have one more field.
That first look-up also waits for each scheduler's disk to sync, for at most 31 ms at its peers and 31 ms at its own. The files take up to 24 MiB, and reading them when full adds about a second to a start. Every scheduler has three more threads.

**The last case.** A region that stayed cut off for over six hours was given up, and its completion was then ignored. A timer never
stands in for a proof, so a settler now waits until the silent trio marks or is retired. Waiting requests are
[carried forward](bug-one-hang-up-stops-the-archive-dropping.md), so that the archive can still drop the rest. The cost is that an
operator must retire a region that was lost, and `RecordersSilent` pages. The test is
`test_a_region_that_is_back_after_a_day_still_decides_the_usage`.
