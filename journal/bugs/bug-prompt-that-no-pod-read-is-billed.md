# A prompt that no pod read was billed

**Status:** fixed

**Found by:** a model that tested records and bills on a live cluster.

**How it showed.** The only pod died just after the `200`. The client got an error and no token, and was billed for 120,000
prompt tokens.

**Cause.** `verdict_of` billed every prompt, whatever the ending.

**Fix.** One function decides an outcome and its bill. `outcome` bills a prompt only if a token was written or the client
hung up. An ending that a tenant can bring about, such as a missed deadline, is waived from its credit, and any other for
nothing.

**Test.** `test_the_bill_follows_from_what_was_written_and_who_ended_it` in `tests/records/test_bills.py`.

**Cost.** A verdict has two more fields. Missed deadlines use the same credit as repeated calls.

**What was rejected.** Waiving every failure lets a tenant have prompts cached for free, by setting deadlines that must be
missed.
