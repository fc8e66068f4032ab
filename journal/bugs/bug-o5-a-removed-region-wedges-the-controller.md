# O5: Removing a region wedged the controller, and leaked a machine

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** After the documented removal, `stop` never ran for the region's pod, and the controller raised
`KeyError` on every listing, with `/health` at `200`.

**Cause.** The rental stayed in the store as running, and the controller looked its region up in a fleet that lacked it.

**Fix.** The controller passes over pods, orders and reports of regions that its fleet lacks. The provider stops their
engines if the published fleet lacks the region too; otherwise the region is newer than this process. A leader that
deals with no listing for 30 s, whatever the reason, answers `503` and lets another replica lead.

**Test.**
`tests/providers/test_commands.py::test_the_engines_of_a_removed_region_are_stopped_but_not_those_of_a_new_one`,
`tests/controller/test_keeping_pods.py::test_a_pod_listed_in_a_region_that_the_fleet_lacks_does_not_stop_the_rest_being_managed`,
and `test_a_leader_that_gets_no_listings_says_so_and_lets_another_lead`. `removed_region_wedges_controller` exits with
0.

**Cost.** After a provider has been away for over 30 s, there may be no leader for up to 18 s more. With `--kubernetes`
the controller has no access to a removed region, so the operator deletes its namespace.
