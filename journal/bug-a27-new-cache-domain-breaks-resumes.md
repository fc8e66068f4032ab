# A27: Resumes got `400` after a change of cache domain, or in another time zone

**Status:** partly fixed

**How it showed.** A tenant's `cache_domain` was changed while its stream was open. By reading, a template that prints
the date did the same across time zones.

**Cause.** An event id was signed over the block hashes, which depend on the domain, and over the prompt as this
scheduler would print it.

**Fix.** It is signed over the prompt's tokens, salt and adapter. If the template reads the clock, a resume also tries
the day after and the day before. That does not cover a template that prints the time of day. To try every zone would let
one bad id cost a hundred renderings. The best lead is to put the zone in the event id, and to learn a real engine's.

**Test.** `tests/api/test_resume.py::test_a_stream_is_resumed_after_its_tenant_has_moved_to_another_cache_domain`, and
`tests/api/test_model_template.py::test_a_models_folder_decides_its_prompts_and_a_resume_keeps_the_first_date`. The
review's `new_cache_domain_breaks_resumes` now exits with 0.
`test_a_prompt_with_the_time_of_day_is_the_same_for_a_resume_in_another_zone` is expected to fail.

**Cost.** One more SHA-256 of each prompt. Event ids of 0.2.0 are refused.

**Known issue.** If a model's chat template prints the time of day, a resume at a scheduler in another time zone gets
`400`, so run all schedulers and engines in one zone.
