# New: After an engine paused, a chat showed its reasoning as its content

**Status:** fixed

**Found by:** an independent tester of the clients and connectors

**How it showed.** On real vLLM with a reasoning parser and no render route, the engine was paused for 7 s. A chat then
completed with its reasoning as `content`, and another's resume got `400`.

**Cause.** A failed health check makes the pod forget what it has learned of its engine. A rendering that was under way
then read the blank values, and said that there was no parser and no limit. A probe that was under way could leave them
blank for good.

**Fix.** What is learned is one object, which forgetting replaces. A rendering keeps to the one that it began with, and
starts again if that was replaced meanwhile.

**Test.**
`tests/engine/vllm/test_rendering.py::test_a_failed_health_check_during_a_rendering_hides_no_reasoning_parser_or_limit`.

**Cost.** Such a prompt is rendered twice.
