# New: A full downlink passed for a scheduler's silence

**Status:** partly fixed

**Found by:** an independent tester, with real processes and a shaped link

**How it showed.** Over 1 Mb/s, only 62 to 100 of 120 streams met a deadline of 45 s, after 1,100 resumes or more. Over 500 kb/s, 5 of 20 calls that were not streamed raised, and were billed. The stock SDK completed all.

**Cause.** On a full link TCP leaves single connections idle for over the 0.5 s that the client allows. It resumed each, which filled the link further.

**Fix.** Each time that a stream falls silent while its scheduler's others flow, its next connection waits four times as long, up to 64 times, and a third of the time left or of the SDK's `timeout`. All 120 and all 20 now complete, but with about 600 and 90 resumes, and in up to twice the stock SDK's time.
That holds only where a probe has shown no proxy. At first it held wherever none was known, and another tester had streams behind nginx raise at a frozen scheduler, which looks just the same.

**Test.** `tests/api/test_slow_links.py::test_only_a_stream_that_fell_silent_beside_flowing_ones_waits_longer_next_time`.

**Cost.** Such a stream is that much slower to leave a scheduler that later freezes, and near its deadline it may then raise where it would have moved. `bench` and `sim` do not follow this rule.

**Known issue.** When replies fill the link to the shipped client, it still resumes each stream a few times before it waits long enough, and behind a proxy or with one URL it may never do so, so calls can miss deadlines that the stock SDK meets, and be billed: raise `ClientTimeouts.silence_s` and `admission_s` on such a link.
