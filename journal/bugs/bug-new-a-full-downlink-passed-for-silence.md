# New: A full downlink passed for a scheduler's silence

**Status:** fixed

**Found by:** an independent tester, with real processes and a shaped link

**How it showed.** Over 1 Mb/s, only 62 to 100 of 120 streams met a deadline of 45 s, after 1,100 resumes or more. Over 500 kb/s, 5 of 20 calls that were not streamed raised, and were billed. The stock SDK completed all.

**Cause.** On a full link TCP leaves single connections idle for over the 0.5 s that the client allows. It resumed each, which filled the link further.

**Fix.** A connection is kept while [its scheduler is heard on others](../whose-silence.md) (rule 2). An earlier fix left it, and only waited longer on the next, which still took about 600 resumes and did nothing behind a proxy.

**Test.** The last three tests of `tests/api/test_slow_links.py`.

**Cost.** A connection that dies alone and in silence is left up to 5 s later. That was 10 s at first, which outlasted a scheduler's wait for a resume, so a seeded reply could end with `resume_mismatch`. In a sudden burst, new calls are still [sent again](bug-new-a-shared-uplink-passed-for-silence.md) until the link is known to be full. `bench` and `sim` do not follow this rule.
