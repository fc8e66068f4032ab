# O12: In a stock-out, `fixed` cancelled the pods that it had rented on demand

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** Each minute the controller supposed that spot was back, and ended its on-demand boots. None ever
served.

**Cause.** A booting pod could be retired whatever the minimum.

**Fix.** A pod is retired only if its role's minimum is met by others that are at least as sure to serve. An order for
spot is less sure than one on demand. The pods that are to replace them take their roles.

**Test.** `tests/controller/test_keeping_pods.py::test_pods_on_demand_are_kept_until_spot_has_really_come_back`.
`fixed_sizer_cancels_its_fallback` exits with 0.

**Cost.** Both are paid for during one boot.
