# A19: A scheduler that nobody reaches takes a revoked key

**Status:** given up for that scheduler itself. Commands no longer succeed while there is one

**Found by:** a model that read the manual

**How it showed.** With no store node answering, `revoke --scheduler` exited with 0 beside a frozen scheduler that the fleet file does not count. The deployments' publishing jobs succeeded beside any silent scheduler, even when they removed a key.

**Cause.** Only the store remembered schedulers that had fallen silent. The jobs use `--allow-silent`, which excused everything.

**Fix.** Rule 6. Each scheduler keeps the silent ones on its disk, and names them when the store is away. `--allow-silent` no longer excuses a node that may take a removed key. The digests of such keys stay in each publication until every scheduler has confirmed one, so a second run fails too. They were first kept beside it in the store, and a model that tested the fix showed that a publication without a majority then forgot them. A rollback that lists them again succeeds.

No fix is possible for the scheduler itself. It hears the same whether or not a key was revoked, so it could refuse that key only by refusing every key, and a region that is cut off must go on serving.

**Test.** `test_and_then_names_a_silent_scheduler_that_the_fleet_file_does_not_count` and the test after it, in `tests/cluster/test_without_up.py`. `test_a_scheduler_that_nobody_reaches_refuses_a_revoked_key` is expected to fail.

**Cost.** An upgrade that removes a key fails while a scheduler is down. So do later ones, until that scheduler confirms or an operator runs `publish --force`.

## The exact conditions of the limit

**A scheduler that nobody can reach goes on taking a revoked key.** That lasts until it reaches the store or another scheduler. `tenants` and `publish` name it and exit with 1, so take it out of your load balancer. *Why:* It must go on serving while it is cut off, and cannot hear of the change.
