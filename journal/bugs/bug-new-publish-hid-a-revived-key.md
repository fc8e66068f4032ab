# New: `publish --check` named no change though it would revive a key

**Status:** fixed

**Found by:** an independent tester of the operator's tools

**How it showed.** Under `up`, a publication revoked a key that the fleet file listed. The file was then edited, and the key stayed revoked. Publishing that file made the key work again, as documented, but neither `--check` nor `publish` reported a change.

**Cause.** When a later file had taken the place of the published settings, the new fleet was compared with the file, and not with what the nodes serve.

**Fix.** Revoked keys are taken out of the file's fleet first. That includes the cluster's own, which the first fix missed, as another tester found.

**Test.** `tests/cluster/test_publishing.py::test_a_publication_that_revives_a_key_of_a_later_fleet_file_is_reported_as_a_change`.

**Cost.** None.
