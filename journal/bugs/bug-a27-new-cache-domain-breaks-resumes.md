# A27: Resumes got `400` after a change of cache domain, or in another time zone

**Status:** given up in part

**Found by:** the outside review of 0.2.0

**How it showed.** A tenant's `cache_domain` was changed while its stream was open. By reading, a template that prints
the date did the same across time zones.

**Cause.** An event id was signed over the block hashes, which depend on the domain, and over the prompt as this
scheduler would print it.

**Fix.** It is signed over the prompt's tokens, salt and adapter. If the template reads the clock, a resume also tries
each time zone in which it would print something else. The template is given that zone's clock itself, since ours may be about to skip
the hour in which it would read the same. A real engine prints its own clock, at the moment that it renders,
and does not say what that read. So with real engines a resume also tries a second later in every zone, and from 2 s
before to 10 s after in its own and in UTC. Beyond that the search would cost more than it could be allowed. A template
can print the time in any form, so it cannot be read back from the prompt either.

An event id also covers what the engine said beside the prompt: its limit, and whether it parses reasoning. A tester found
that with either, our own rendering never matched, and after midnight nor did the engine's. A resume now tries ours with
and without a parser, and then with whatever an engine says today.

**Test.** `tests/api/test_resume.py::test_a_stream_is_resumed_after_its_tenant_has_moved_to_another_cache_domain`, and
`tests/api/test_model_template.py::test_a_models_folder_decides_its_prompts_and_a_resume_keeps_the_first_date`. The
review's `new_cache_domain_breaks_resumes` now exits with 0.
For the time of day, `tests/api/test_model_template.py::test_a_prompt_with_the_time_of_day_is_the_same_for_a_resume_in_another_zone`
and `test_it_is_the_same_in_a_zone_whose_clocks_are_about_to_change`.
For real engines, `test_what_else_an_engine_said_of_a_prompt_does_not_stop_a_resume_after_midnight`, and
`tests/api/test_model_template.py::test_a_prompt_that_an_engine_made_by_its_own_clock_is_the_same_for_a_resume`, of which one case is expected to fail.

**Cost.** One more SHA-256 of each prompt. Event ids of 0.2.0 are refused. A bad event id costs its tenant up to three
renderings if the template prints the date, and 40 if it prints the time. So with such a template a resume goes to its
tenant's thread from about 100 KB, or 7 KB. With real engines it is twice that, and about 200 if it prints seconds.

**Given up.** A search of 30 s in every zone was built and undone. It takes 1,320 renderings, and a model that tested it on vLLM saw 11 of 12 resumes of long chats time out, which the narrower search serves in 2 s. With the likeliest zones first, the others would still take that long. No search helps if the scheduler lacks the engine's template. To refuse such templates would stop every request of a fleet that works, to spare a rare resume an explicit error.

**Later.** The search now reaches 30 s, which is as long as a pod waits for a rendering, but only in the two likeliest zones. That adds 40 renderings for a template that prints seconds. vLLM passes a template only JSON values, so no request can replace its `strftime_now` with a fixed clock, and the rest stays open.

## The exact conditions of the limit

**A resume can get `400` if a real model's chat template prints minutes or seconds.** It happens if the engine rendered the request over 30 s after it arrived (1 s, if its time zone is neither UTC nor the scheduler's), or the fleet file has another template than the engine. Take the time of day out of the template. *Why:* The prompt is then different each time that it is rendered.
