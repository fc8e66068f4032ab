# A reply that is too long for its deadline is accepted

**Status:** fixed for replies that need over twice their deadline

**Found by:** a model that read the manual and the journal (A32)

**How it showed.** A request for 5,000 tokens with `ignore_eos` and 5 s gets `200`, some tokens, and `deadline_exceeded`.

**Cause.** A pod makes that exception on purpose, in `Admission._step_for_deadline_s`.

**What failed.** Refusing it takes one line, and was tried together with [holding every promised step](bug-a11-admission-overbooks-long-replies.md). An idle fleet then answers `429` to a program that asks for as many tokens as fit in a deadline, which the manual has allowed. The fault tests of the deadline's error are such programs, and over 40 of about 2,000 tests failed with both changes. So a fix is possible, but only by breaking that use, and the trial was undone.

It was then tried alone. An idle fleet refused such replies, and 11 of 59 tests of deadlines failed because they rely on that use. `429` tells a client to retry what can never succeed, and `400` would rest on an estimate of the engine's speed. The manual of `4dbbd817` says that such a reply is accepted, so this was not kept either.

**Fix.** The scheduler answers `400 deadline_too_short` if the known length takes over twice the deadline on the fastest profile, or on a pod that has proved faster. The factor leaves room for a wrong estimate. It never judges by `max_tokens` alone, by `ignore_eos` beside a stop, or by the default profile on real engines, which a small model beats tenfold.

**Test.** `test_a_reply_that_is_known_to_need_over_twice_its_deadline_is_not_accepted` in `tests/scheduler/test_what_can_finish.py`. The core campaign works out by itself which requests may get that error.

**Cost.** A program that asks for as many tokens as fit in a deadline, with `ignore_eos`, must ask for fewer or leave that option out. Five tests did that. Each now asks for a reply that still cannot end in time, and asserts what it did before.

**Engines that nobody has calibrated.** A pod's slowdown cannot stand in for a profile, since it returns to 1 while the pod is idle, and rises with load. So each pod reports the quickest step that it has seen over 32 tokens of a stream that ran alone, and a scheduler judges by the least of those once every pod has one. `test_an_engine_that_nobody_has_calibrated_is_judged_by_its_quickest_stream` has a quick engine and a slow one. To time a stream in each examination would also cover a fresh engine, but one timing that is taken as it starts, beside unknown other clients, could refuse sound requests.

A model that tested that paused an engine during its first stream, and sound requests were then refused, since the figure was a mean and nothing renewed it. It is now the median gap of a run, and lapses five minutes after the last run. `test_it_is_not_judged_by_a_moment_of_slowness` has both cases.
