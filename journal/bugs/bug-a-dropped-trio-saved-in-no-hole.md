# A dropped or closed trio saved requests that were in no hole

**Found by:** a model that read the retirement of stopped trios. Its test then showed the case of a closed recorder too.

**How it showed.** Gates were stopped and dropped from the fleet file. They started again on the old file, cut off with a scheduler, and saved its replies. Exports passed that time with no hole.
So they did after `recorders --remove`, and if a closed pod came back beside one peer while the third recorder had the store.

**Cause.** The automatic retirement said that the trio had stopped for good, which nobody knew. And a closed recorder refused only resumes, though `counted_through` does not wait for it either.

**Fix.** A closed recorder takes no fact until the log lists it. An automatic retirement leaves a hole unless most of the trio has closed, or the whole fleet has just been started at once. [The options](../a-trio-that-has-stopped.md) are listed apart.

**Test.** `test_no_export_hides_what_a_dropped_trio_saves_on_the_old_fleet_file` in `tests/records/test_departures.py`, and the test after it.

**Cost.** Gates that are removed by signals with no notice leave a hole until `--stopped`. If a closed recorder restarts without the store, a second fails, and no other trio is in reach, new requests get `503`.

[A trio that the log had never listed](bug-an-unlisted-trio-saved-in-no-hole.md) had the same fault.
