# New: The Kubernetes job could undo a later publication

**Status:** fixed

**Found by:** an independent tester of the operator's tools

**How it showed.** By reading. `publish` exits with 1 if another publication overtakes it, or if a node lags. The job
then ran it again, up to 20 times, and so would have published keys that had been revoked meanwhile.

**Cause.** The job retried every failure, though only exit 2 means that nothing was written.

**Fix.** Its `podFailurePolicy` fails it at any other status.

**Test.** `test_the_job_publishes_again_only_if_it_has_written_nothing`, in `tests/deploy/test_manifests.py`. It checks
the manifest, which has not been run on a real cluster.

**Cost.** A job whose pod is killed fails, and must be applied again. Each retry is a new pod.
