# A store node with a slow disk was given a partition's lead again and again

**Status:** fixed

**Found by:** a model that read the code. It was not seen live.

**How it showed.** In a large fleet, settlers hand a partition to any node that leads none, every 15 s. A node whose disk is slow steps down, leads none, and is picked again.

**Cause.** A node looked fit if it was heard and did not lag, which a disk of 0.3 s a sync passes. So does a node that one peer cannot reach.

**Fix.** A node is offered the lead again only after a pause, which doubles from a minute to an hour while it keeps giving the lead up. That needs no knowledge of the cause.

**Test.** `tests/records/test_jetstream.py::test_a_node_that_gives_up_the_lead_at_once_is_offered_it_ever_less`: 6 offers in the first hour, where there were 240.

**Cost.** A node that has recovered may wait up to an hour for a partition. Each settler's process keeps its own pauses.
