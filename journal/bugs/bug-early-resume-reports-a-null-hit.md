# A resume from before the first token reported no cache hit

**Status:** fixed

**Found by:** the check of clients' records against the promises.

**How it showed.** The stream said `null`, though its bill had the hit.

**Cause.** Only the records know which attempt made the first token, and a resume did not read them.

**Fix.** What a request needs lasts as long as the request. At its first token such a resume reads the records, and reports
the hit that will be billed. While another resume is still open on record, or the records are out of reach, the hit is not
known yet, and `null` is the true answer.

**Test.** `test_a_first_plan_gives_its_hit_to_the_resume_that_goes_on_with_it` and those around it, in
`tests/api/test_cache_hits.py`.

**Cost.** One view for each such resume. Its tokens do not wait, but its ending can, for 0.75 s or four round trips at most.
