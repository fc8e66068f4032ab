"""Reads from the store what an archive lacks of a table."""

from lanternfall.runtime.archive import LiveLog, LiveState, Message


async def read_keys(live: LiveLog, after: int, state: LiveState) -> tuple[list[Message], int]:
    """Returns every key that was past that revision at one moment, in order, and the table's last revision then.

    A key that is written meanwhile moves to the end, and the nearest replica may be behind. So only the leader
    can say that nothing is left.
    """
    latest: dict[str, Message] = {}
    through, end = after, state.last
    while True:
        messages, pending = await live.read(through)
        if not messages:
            if not (found := await live.from_leader(through + 1, or_later=True)):
                break
            messages, pending = [found], 1
        latest |= {message.subject: message for message in messages}
        through = messages[-1].seq
        if not pending and through >= end:
            break
        end = (await live.state()).last
    return sorted(latest.values(), key=lambda message: message.seq), max(through, state.last)
