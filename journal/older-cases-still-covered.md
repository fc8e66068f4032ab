# Which tests cover the cases whose scripts no longer run

Seventeen scripts once showed bugs, and can no longer be set up, mostly because recorders have replaced the write-ahead log.
A model matched each script's description with today's tests. Seven had lost the test that their journal entries name.
Three of those needed new tests, and one of these [found a bug](bugs/bug-damaged-last-frame-passes-for-torn.md). Paths are under `tests/`.

| The case | Its test |
|---|---|
| A controller takes over while a region's API server is away, and rents the region twice | `controller/test_keeping_pods.py::test_nothing_is_rented_for_a_region_whose_pods_the_provider_cannot_see` |
| A scheduler that is cut off from the store alone keeps taking a revoked key | `cluster/test_following_settings.py::test_nodes_that_are_cut_off_from_the_store_hear_of_a_revocation_from_any_peer` |
| One bad byte drops all later records, and their disk is still believed | New: `records/test_unseen_resumes.py::test_one_bad_byte_costs_only_its_own_batch` |
| A final answer names earlier pods, after the stream came back to its first ones | `api/test_true_outcomes.py::test_an_outcome_names_the_first_pods_again_if_its_last_connection_went_back_to_them` |
| Of five store nodes only three hold a stream, and two of those outvote a confirmed write | `cluster/store/test_last_copies.py::test_five_nodes_each_have_everything_and_any_two_may_restart` |
| A scheduler takes a newer one, which its fleet file lacks, for gone | New: `records/test_unseen_resumes.py::test_a_scheduler_waits_for_a_trio_that_its_own_fleet_file_lacks` |
| `moderation` and `prompt_cache_options` are accepted and ignored | `api/test_options.py::test_moderation_and_control_of_the_prompt_cache_are_refused_by_name` |
| A request whose record made room is answered as a made-up id is | `api/test_outcomes.py::test_an_outcome_is_forgotten_whole_and_told_from_a_request_that_never_was` |
| A removed region's rental stops the controller from deciding | `controller/test_keeping_pods.py::test_a_pod_listed_in_a_region_that_the_fleet_lacks_does_not_stop_the_rest_being_managed`, and `providers/test_commands.py::test_the_engines_of_a_removed_region_are_stopped_but_not_those_of_a_new_one` |
| The log keeps its first size when the fleet grows | `records/test_jetstream.py::test_the_log_grows_with_the_fleet_never_shrinks_and_expires_by_no_clock` |
| A store node's clock jumps ahead, and it deletes outcomes | The same test, which requires that no record has a maximum age |
| A sampled stream cannot be resumed after a broken connection or a drain | `engine/vllm/test_resumes.py::test_a_resume_takes_over_the_attempt_that_its_client_left` |
| A scheduler hangs at its 16,384th pod | `scheduler/test_large_regions.py::test_the_caches_of_35000_pods_are_all_followed` |
| An engine that drafts fails the test of plain sampling | `engine/vllm/test_deployments.py::test_an_engine_that_drafts_has_its_sampling_defaults_tested`, and on real vLLM `real/test_vllm_deployments.py::test_an_unseeded_stream_outlives_an_engine_that_drafts` |
| A pod makes at most eleven tokens in a delivery interval | `pod/test_token_rate.py::test_streams_keep_their_pace_however_many_tokens_fall_in_a_delivery_interval` |
| A region whose pods all go unheard is emptied | `controller/test_keeping_pods.py::test_a_region_whose_pods_all_go_unheard_keeps_them_though_most_of_the_fleet_is_heard` |
| One unreadable file stops all shipping, and then the node's start | New: `records/test_unseen_resumes.py::test_a_file_that_cannot_be_read_holds_up_no_other` |

## The sampled stream does not hang

That script reports a hang after SIGTERM, because it waits for a resume. We ran it on real vLLM in bfloat16 and counted the
stream's tokens. It got 1,437 more in the 40 s after the signal, since a drain now lets it run. We then killed the draining
scheduler, and the stream resumed and carried on. So did the three whose connections were broken, and the control.
