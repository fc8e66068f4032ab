# Karpenter's own plan ended every engine of a Node

**Status:** fixed

**Found by:** a model that checked the product against other software

**How it showed.** Eight engines were deleted at once, past their budget, for a plan that Karpenter then gave up.

**Cause.** Its taint counted as a notice on any spot Node. It sets that before it has a new Node.

**Fix.** The taint counts only once the Node is being deleted too, and the notice runs from the later of the two.

**Test.** `tests/providers/test_kubernetes.py::test_a_plan_of_karpenters_is_no_notice`. It has not been run on a real control plane.

**Cost.** None was measured. The last step of a consolidation also deletes the Node, and so still passes the budget.
