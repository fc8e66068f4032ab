# Past the limit

**Problem.** On racks, more load gave fewer good requests. [docs/overload.md](../docs/overload.md) says what was built.
