"""All that is specific to vLLM. Nothing here knows of offers, schedulers or other pods.

`client` makes the HTTP calls, `errors` says what each failure means, and `prefill_guard` keeps seeded requests
from crashing the CPU build.
"""
