# A second settler's verdicts and copies changed bills once records had been dropped

**Status:** fixed

**Found by:** a model that tested the records with a backlog, and then the backlog campaign.

**How it showed.** A settler that was frozen for longer than the archive keeps records woke, and up to 1,500 of 20,000 requests were counted again. The campaign then found two more, each in about one seed of 100. With two settlers and a small archive, some requests were billed twice, and others never.

**Cause.** A verdict was first if its page had no other left. A settler also assumed that only its own releases could cut a page, so it admitted repeats after its rival had carried one. And it released past the entry from which its rival's copies held.

**Fix.** A verdict with no pending request is checked against the drop, as a fact is. A settler that finds a needed entry dropped reads the checkpoint, and either starts again from it or adopts its bound. A page keeps the entries that anyone's copies rest on. If a loaded page lacks its oldest pending request, that is logged and leaves a hole.

**Test.** `tests/records/test_expiry.py`, and seeds 78, 80 and 98 in `tests/records/test_backlog_campaign.py`.

**Cost.** One read of the checkpoint for each such drop.
