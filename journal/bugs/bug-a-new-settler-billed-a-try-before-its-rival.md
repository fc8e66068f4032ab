# A new settler billed a try before it had loaded its rival

**Status:** fixed

**Found by:** the campaign through the API, with seed 300300146.

**How it showed.** Two tries of a call overlapped, and neither completed. The rows billed both, until a correction took the shorter off.

**Cause.** A checkpoint kept a call's tries only if it had several. The longer try was alone when its settler was killed, and the successor had no reason to load its page before that was due. So it took the shorter try for the only one.

**Fix.** Each open page in a checkpoint names the calls of its waiting tries, by four bytes each. A successor loads a page that names a call before it decides an unfinished try of that call (`records/unread.py`). A page with a running try names none and is loaded at once, since there are too many of those.

**What was rejected.** To load every open page would take thousands of reads at each takeover. To keep every try whole would add about 90 bytes to the checkpoint for each.

**Test.** `test_a_new_settler_loads_the_page_of_a_calls_longer_try_before_it_bills_a_shorter` in `tests/records/test_bills.py`.

**Cost.** Four bytes of each checkpoint for each keyed try that waits.
