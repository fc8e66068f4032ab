# New: Three nodes gave back the same records, and pushed the first copies out

**Status:** fixed

**Found by:** an independent tester of the operator's tools

**How it showed.** The log was nearly full, and the data of all three disks was set aside. Each node gave back everything, the log dropped its oldest, and 30 of 30 final outcomes were `request_expired`.

**Cause.** A message was known by its number and date, which one that has been given back no longer has.

**Fix.** It carries them as its `Nats-Msg-Id`. NATS drops a second of that id for two minutes, and a node that begins later finds the id in its own replica.

**Test.** `tests/cluster/store/test_last_copies.py::test_what_several_have_set_aside_is_given_back_once`. The tester's script exits with 0.

**Cost.** A node that gives back reads its streams once more. One that falls over two minutes behind another that began with it can still write second copies.
