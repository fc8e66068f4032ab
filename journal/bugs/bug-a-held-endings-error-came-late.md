# The error for a held ending came later than promised

**Status:** fixed, but for a reply that ends in its last half second

**Found by:** a model that tested the promises

**How it showed.** A resumable stream whose completion could not be saved got its error 0.6 s before the deadline, where 0.84 to 1.25 s is promised.

**Cause.** Every wait for the record could run into the time that is kept for a resume.

**Fix.** Only a wait that begins under 0.5 s before the error is due may do so. To cut that one short would fail replies that are whole and about to be saved.

**Test.** `test_the_error_for_an_unsaved_completion_leaves_time_for_a_resume` in `tests/api/test_held_endings.py`.

**Cost.** Such a completion has up to 0.65 s less in which to be saved.
