# One machine or one drain could take two recorders

**Status:** fixed

**Found by:** a model that read the code and the manual (K4, R9)

**How it showed.** Each role had its own budget and spread, and a gate's recorder had no lasting disk.

**Cause.** A trio spans two roles, and the deployments knew only roles.

**Fix.** One budget and one anti-affinity cover every host of a recorder, and gates have a volume claim.

**What failed, or was rejected.** The chart only prefers separate machines. Requiring them would need five, and its one region is never cut off from its store.

**Test.** `tests/deploy/test_manifests.py`.

**Cost.** A region of the manifests needs four machines.
