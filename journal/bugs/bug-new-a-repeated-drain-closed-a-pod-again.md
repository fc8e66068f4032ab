# New: A repeated order to change role could leave a pod closed

**Status:** fixed

**Found by:** a developer, by reading

**How it showed.** In a test, a pod read the controller's repeated `Drain` just before its change of role was due. It took the new role, and then declined every offer.

**Cause.** A `Drain` closed the pod on a timer with no delay. The change of role came first and opened the pod, and the timer then closed it, with no change left to open it again.

**Fix.** The pod closes at once.

**Test.** `tests/pod/test_changing_role.py`.

**Cost.** None.
