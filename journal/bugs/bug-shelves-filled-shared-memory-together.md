# Engines with shelves on one machine could fill its shared memory together

**Status:** fixed

**Found by:** a model that read the code.

**How it showed.** Two pods with one folder each took transfers up to its whole size. That was shown in a test, and not on engines.

**Cause.** Each pod counted only its own files.

**Fix.** A file's name begins with the size that it will grow to. A pod makes its file, adds up the folder, and gives the file up if the sum is too large. Before it does, it removes the files of dead pods.

**What was rejected.** Sizes on disk lag behind the promises, and to allocate a gigabyte beforehand would stop the pod's loop. A second file for each size could outlive its transfer.

**Test.** `tests/engine/vllm/test_shared_shelves.py`.

**Cost.** One listing of the folder for each transfer. Engines that share a folder now share its size. Two pods that race for the last room may both recompute. The files of a pod of 0.4.0 are not counted.
