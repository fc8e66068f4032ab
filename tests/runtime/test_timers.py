import asyncio
import time

from lanternfall.runtime.timers import Timers


async def test_a_burst_of_timers_keeps_its_order_and_lets_the_event_loop_run():
    timers, done, now_s = Timers(lambda: None), [], time.monotonic()
    for number in range(10):
        timers.call_at(now_s, lambda n: (time.sleep(0.011), done.append(n)), number)
    seen = set()
    while len(done) < 10:
        await asyncio.sleep(0)
        seen.add(len(done))
    assert done == list(range(10)) and len(seen) >= 5
