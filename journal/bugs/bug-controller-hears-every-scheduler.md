# A controller's connections grow with the number of schedulers

**Status:** no bug

**Found by:** [the census of nodes](../a-census-of-nodes.md)

**How it showed.** In four times the cells, a controller had over twice the connections, which missed the census's target.

**Cause.** Every scheduler reports its demand to the controller, and gets prices back.

**Why it is no bug.** No promise bounds those connections, nothing fails, and `docs/benchmarks.md` states the growth. It follows the schedulers and not the pods, and a node raises its own limit on open files. It is a missed target of scale.

**Test.** `tests/lab/studies/test_node_census.py::test_a_controllers_connections_grow_only_with_the_schedulers`.
