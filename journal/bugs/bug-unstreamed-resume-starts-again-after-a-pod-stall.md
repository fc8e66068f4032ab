# An unstreamed resume started again when its pod stalled

**Status:** fixed

**Found by:** the check of the promises, in the preemption of 3,000 streams

**How it showed.** An unstreamed call lost its scheduler after 24 of its 30 s, while its pod stalled for 1.5 s. The reply was made again from its first token, and missed a deadline of 50 s, though the pod still had it.

**Cause.** A resume asked its old pod again only while it had fewer tokens than its client. An unstreamed call's client has none.

**Fix.** Such a resume asks each second until that pod has answered. The same call now completes after 33 s. On real engines two attempts may differ, so there the one that delivers first still keeps the reply.

The campaign then found that the core kept the new attempt's cache hit, though the old pod had brought the first token. It now reports the old attempt's hit, or that it is unknown.

**Test.** `tests/scheduler/test_mass_failure.py::test_so_does_one_whose_client_has_no_token_if_that_pod_stalls`.

**Cost.** One small message a second for each such resume.
