# New: Resumes of a request with a long history shut other tenants out

**Status:** fixed

**Found by:** an independent tester, with real processes and no fault.

**How it showed.** A tenant resumed one request 260 times at each of six schedulers, and then from its first event, 20 to 40 times a second. Of another tenant's 100 small
requests 3 were good, and 70 got `429`. Four times as many resumes from a later event harmed nobody. While the store was away, look-ups of that request did the same.

**Cause.** A resume with no token asks every scheduler for a completion, and one on a real engine asks for the whole history. Each answered with all that it recalled, up to 64 KB, and
decoding and weighing that took about 10 µs a record on the event loop. It was charged to nobody, so the scheduler judged its tenants by their open streams, and refused the wrong one.

**Fix.** A question that needs only a completion says so (`AskOutcome.is_brief`). A history of over 4 KiB is then cut to its first completion, which is the one that the asker would have
taken, and is found without decoding anything. So is the acceptance that `recalls_whole` looks for. All other records that a resume reads, from schedulers or the store, are charged to its
tenant at 20 µs each, beyond the first 16 (`Meter`). The tenant's next requests wait for that, but the reading never does, so no
answer changes. Nothing is charged for a scheduler that has no record, however large the fleet.

That was not enough against 200 connections, so a resume with no token is also charged 0.5 ms for each question, and as much for asking the store, [if its history here is long](bug-new-charges-slowed-a-mass-failover.md). Nor was charging enough for look-ups
without the store, since 16 at once held the loop for half a second. One that is told more than 16 KiB now stops before decoding it, and takes its turn like any other `LongHistory`.
A resume that comes after its deadline is charged too, since another tester flooded with those.

**Test.** `tests/api/test_long_histories.py` and `tests/engine/vllm/test_charged_resumes.py`. The floods were run again once each, only on simulated pods. On 16 connections, 99 of 100 were good beside resumes, and 100 beside look-ups. Beside resumes on 200 connections 100 were good, though only 78 in an earlier run on a machine with no CPU to spare.

Another tester then resumed 900 requests in turn, so that each history stayed short. Of 75 honest requests 39 were good beside 100 connections, and 3 to 7 beside 200.
Charging every question held that, but slowed a mass failover. So a resume is now charged when it ends, and only if its client left it or it repeated a completion: 0.5 ms, or 1 ms if it began with no token.
Beside 200 connections, 73 and 75 of 75 were then good, where 14 had been on that machine. Beside resumes from a later event 75 were, where 50 had been, and 75 beside fetches of completed replies, where 53 had been.

**Cost.** One more field in `AskOutcome`, which the wire version allows. On a real engine, the resume of a stream that has been broken 200 times takes 8 ms of its tenant's share of the loop.
If it has no token, it takes 1 to 1.5 ms more of it. Without the store, the look-up of a long history asks twice, and may get `503` behind its tenant's others.
A failover of 1,200 calls is not charged, and all completed as before. If each client also hung up on its first try, 960 and 1,022 completed, against 911 to 1,200 in three runs with no charge,
so a small cost there cannot be ruled out. With 0.5 ms more for each, 832 did.
