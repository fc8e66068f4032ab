# Idle pods often refused a call of 128 prompts

**Status:** fixed

**Found by:** models that tested the clients

**How it showed.** Idle servers answered `429` to 12 of 33 such calls, and idle racks to 8 of 16.

**Cause.** A prompt could wait only for those before it in the list, but later ones can be granted first. And a call that had taken long to read was refused before any pod had answered.

**Fix.** A prompt that finds no room waits a second for the others' answers. Once a pod has taken any of them, it may wait for twice the time of all their prefills.

**Test.** `tests/api/test_large_calls.py`.

**Cost.** An overloaded fleet refuses such a call a second later, or much later if it took a prompt.

**What failed.** The first fix had only the longer wait, and did not help on racks.
