# A completion's ending was sent though its record was only in memory

**Status:** fixed

**Found by:** a model that read the documents and the writer

**How it showed.** A scheduler that reached neither recorders nor the store sent each ending after 0.25 s, and so did any
scheduler in a deadline's last 0.3 s. A crash then left a whole reply unbilled. Past 200,000 unsaved facts, records were
dropped with no crash.

**Cause.** Two timers stood in for the recorders' answer, so that no disk could stop a stream.

**Fix.** [A timer never stands in for a proof](../recording-before-telling.md). The ending waits until the completion is
saved. At the deadline, or at the end of a drain, the client gets an error and the completion is withdrawn. No fact is
dropped, since a scheduler that can save nothing takes no new work.

**Test.** `tests/api/test_record_safety.py::test_a_completion_that_is_unsaved_at_its_deadline_becomes_an_error`,
`test_a_scheduler_that_can_save_nothing_says_so_until_it_can` and
`tests/records/test_recorder.py::test_an_end_is_held_and_sent_again_until_it_is_saved`.

**Cost.** Such a scheduler answers `503`, also on `/health`.
