# O4: A region whose pods could not reach the controller was emptied

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** One region's pods served on, but their reports did not arrive. After three minutes all were ended,
and so were their replacements.

**Cause.** Silence counted against a pod if most of the whole fleet was heard.

**Fix.** The region's schedulers are asked, as in O1, and one that sees the pod serving settles it. One that has not had
the question counts as unheard. At first, silence then counted if half of the region's pods were heard, so a cut from
the controller to a scheduler still ended a pod that was serving.

**Test.**
`tests/controller/test_keeping_pods.py::test_a_region_whose_pods_all_go_unheard_keeps_them_though_most_of_the_fleet_is_heard`,
and `test_a_real_scheduler_speaks_up_for_a_pod_that_the_controller_cannot_hear`. `unheard_region_is_emptied` exits with
0.

**Cost.** While the controller's messages reach none of a region's schedulers, its dead pods are not replaced for their
silence.

**Test.**  For the cut, `test_a_scheduler_that_never_got_the_question_has_not_said_that_a_pod_is_gone`.
