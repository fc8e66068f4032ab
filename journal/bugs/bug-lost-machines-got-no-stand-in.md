# A second lost boot, or a dead pod beside a dead scheduler, got no stand-in

**Status:** fixed

**Found by:** a model that tested the core

**How it showed.** A region had no pod for minutes.

**Cause.** Every later pod was taken for a stand-in of the first that was lost. A pod was gone only once every scheduler had said so.

**Fix.** A later pod that joins shows that boots are not all slow. A pod that is out of the membership and probably gone gets a stand-in, and is not stopped.

**Test.** `tests/providers/test_commands.py`: `test_a_second_lost_boot_gets_a_stand_in_once_a_later_pod_has_joined`, and `test_a_pod_that_may_be_serving_is_not_stopped_for_being_out_of_the_membership`.

**Cost.** A pod that was only cut off has a twin until one is retired.
