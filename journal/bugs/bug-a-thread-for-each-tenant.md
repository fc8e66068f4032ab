# A scheduler kept a thread for each tenant

**Found by** a model that read the code. After 600 tenants had each sent an image, a scheduler had 609 threads.

**Cause.** Each tenant's quota owned a thread, until the quota was forgotten.

**Fix.** Tenants share at most 64 threads, and each holds one at most. A tenant still rests after each job, to keep to its share.

**Test.** `test_tenants_whose_work_is_done_keep_no_thread_each` in `tests/api/test_open_bugs.py`.

**Cost.** The 65th tenant with a large body at one instant waits for a thread. It would have waited for a core.
