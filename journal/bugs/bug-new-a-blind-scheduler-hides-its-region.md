# New: A scheduler that was cut off from its pods hid them from other regions

**Status:** fixed

**Found by:** an independent tester of the core

**How it showed.** One of a region's two schedulers was silently cut off from that region's pods. A scheduler elsewhere then lost its own
pod. Six of six accepted streams ran out of time and new requests got `503 no_pods`, though it could reach two healthy pods.

**Cause.** A scheduler follows one scheduler in each other region, and turned to another only when the summaries stopped. The one that
was cut off went on sending empty ones. They also overruled pods that had given up on their own schedulers, and reported directly.

**Fix.** While a summary has fewer pods than are listed, or none that decodes, the region's other schedulers are asked in turn. One sends
summaries only if it sees more, and is then followed. A pod that reports directly counts whatever the summary says.

**Test.** The last two tests of `tests/scheduler/test_isolation.py`.

**Cost.** `Follow` has a field. While pods are missing from a region, each remote scheduler sends it two more small messages a second.
Only one scheduler's view is used at a time, so if each is cut off from different pods, the fullest view counts.
