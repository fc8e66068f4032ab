"""The pause between two rounds of a loop that runs until it is cancelled.

A cancellation can be swallowed: nats-py catches some, and before Python 3.12 `wait_for` drops one that comes
together with its result. Such a loop would go on for ever, and a node that waits for it would never exit. The
task still remembers having been asked, so the loop stops here instead.
"""

import asyncio


async def rest(seconds: float) -> None:
    stop_if_cancelled()
    await asyncio.sleep(seconds)


def stop_if_cancelled() -> None:
    if (task := asyncio.current_task()) and task.cancelling():
        raise asyncio.CancelledError
