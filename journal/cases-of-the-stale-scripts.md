# The cases of seventeen scripts that can no longer be set up

Each script once showed a bug, in a part that has since been replaced. A model read each beside today's tests, and wrote a test where none was as strict. Paths are under `tests/`.

| Script | Test |
|---|---|
| `api_outage_rents_region_twice` | `providers/test_kubernetes.py::test_a_region_that_stays_away_delays_a_new_leader_but_does_not_stop_the_others_growing` |
| `cut_from_store_keeps_revoked_key` | `cluster/test_following_settings.py::test_nodes_that_are_cut_off_from_the_store_hear_of_a_revocation_from_any_peer` |
| `damaged_wal_cancels_completed` | `records/test_unseen_resumes.py::test_one_bad_byte_costs_only_its_own_batch` |
| `final_answer_names_earlier_pods` | `api/test_true_outcomes.py::test_an_outcome_names_the_first_pods_again_if_its_last_connection_went_back_to_them` |
| `five_stores_outvote_confirmed_write` | **New:** `cluster/store/test_five_nodes.py`. The older test showed only that all five nodes hold every stream |
| `new_scheduler_is_taken_for_gone` | **New:** the last test of `api/test_resumes_after_restarts.py`. Its two tests had gone with the old request log |
| `openai_options_are_ignored` | `api/test_options.py::test_moderation_and_control_of_the_prompt_cache_are_refused_by_name` |
| `pushed_out_request_is_denied` | `records/test_lookups.py::test_a_request_whose_records_made_room_has_expired`, and `api/test_outcomes.py` for its error code |
| `removed_region_wedges_controller` | `providers/test_commands.py::test_the_engines_of_a_removed_region_are_stopped_but_not_those_of_a_new_one` |
| `request_log_does_not_grow_with_fleet`, `store_clock_erases_outcomes` | `records/test_jetstream.py::test_the_log_grows_with_the_fleet_never_shrinks_and_expires_by_no_clock` |
| `sampled_stream_dies_on_resume` | `engine/vllm/test_resumes.py` for a broken connection. **New,** for SIGTERM: the first test of `api/test_resumes_after_restarts.py` |
| `scheduler_hangs_at_the_16384th_pod` | `scheduler/test_large_regions.py::test_the_caches_of_35000_pods_are_all_followed` |
| `speculation_fails_the_plain_sampling_test` | `engine/vllm/test_deployments.py::test_an_engine_that_drafts_has_its_sampling_defaults_tested` |
| `tpot_objective_is_capped_at_eleven_tokens_a_frame` | `pod/test_token_rate.py::test_streams_keep_their_pace_however_many_tokens_fall_in_a_delivery_interval` |
| `unheard_region_is_emptied` | `controller/test_keeping_pods.py::test_a_region_whose_pods_all_go_unheard_keeps_them_though_most_of_the_fleet_is_heard` |
| `unreadable_wal_stops_scheduler` | `records/test_unseen_resumes.py::test_a_file_that_cannot_be_read_holds_up_no_other` |

`sampled_stream_dies_on_resume` seemed to show a stream that hangs after SIGTERM. That script waits for a resume. With the usual 300 s of draining, the new test's stream completes where it is, and needs none.

The new tests pass. The old bugs were not put back to see them fail.
