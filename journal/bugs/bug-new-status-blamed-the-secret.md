# New: `status` blamed the secret when every store node that ran was waiting

**Status:** fixed

**Found by:** an independent tester

**How it showed.** With one store node dead and two restarted, `status` exited with 2, and said only that no store answered to this secret.

**Cause.** It asked the store nodes what they wait for only once it had read the fleet from one of them.

**Fix.** When it gives up, it asks each address. If any waits, it says for what, and exits with 1.

**Test.** `tests/dashboard/test_waiting_store.py`.

**Cost.** Up to 1.5 s more before that error.
