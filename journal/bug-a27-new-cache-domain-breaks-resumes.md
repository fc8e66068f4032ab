# A27: Resumes got `400` after a change of cache domain, or in another time zone

**Status:** partly fixed

**Found by:** the outside review of 0.2.0

**How it showed.** A tenant's `cache_domain` was changed while its stream was open. By reading, a template that prints
the date did the same across time zones.

**Cause.** An event id was signed over the block hashes, which depend on the domain, and over the prompt as this
scheduler would print it.

**Fix.** It is signed over the prompt's tokens, salt and adapter. If the template reads the clock, a resume also tries
each time zone in which it would print something else. The template is given that zone's clock itself, since ours may be about to skip
the hour in which it would read the same. A real engine prints its own clock, at the moment that it renders,
and does not say what that read. If that was in another second or minute than the request's arrival, and the template
prints those, no zone matches. The best lead is to find the printed time in the engine's prompt, and put it in the event id.

**Test.** `tests/api/test_resume.py::test_a_stream_is_resumed_after_its_tenant_has_moved_to_another_cache_domain`, and
`tests/api/test_model_template.py::test_a_models_folder_decides_its_prompts_and_a_resume_keeps_the_first_date`. The
review's `new_cache_domain_breaks_resumes` now exits with 0.
For the time of day, `tests/api/test_model_template.py::test_a_prompt_with_the_time_of_day_is_the_same_for_a_resume_in_another_zone`
and `test_it_is_the_same_in_a_zone_whose_clocks_are_about_to_change`.
`tests/api/test_model_template.py::test_a_prompt_that_an_engine_made_by_its_own_clock_is_the_same_for_a_resume` is expected to fail.

**Cost.** One more SHA-256 of each prompt. Event ids of 0.2.0 are refused. A bad event id costs its tenant up to three
renderings if the template prints the date, and 40 if it prints the time. So with such a template a resume goes to its
tenant's thread from about 100 KB, or 7 KB.

**Known issue.** If a real model's chat template prints minutes or seconds, and the engine's clock had moved on from the
request's arrival, a resume gets `400`, so take the time of day out of the template.
