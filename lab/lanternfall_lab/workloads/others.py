"""Other traffic that a chat assistant meets, so that no policy is tuned to `peak` alone.

All figures here are assumed. Each rate is only a round number to start from: load 1 may or may not be held.
"""

from collections.abc import Iterator
from dataclasses import replace
from functools import partial
from heapq import merge

from lanternfall_lab.workloads.chat import Mix, Rates, conversations
from lanternfall_lab.workloads.peak import REQUESTS_PER_S, chat_mix
from lanternfall_lab.workloads.scenario import Arrival, Scenario, Setting, Shard
from lanternfall_lab.workloads.shapes import JUST_ONE, NO_DOCUMENTS, LogNormal, Zipf
from lanternfall_lab.workloads.weather import skewed_rates, wandering_links

_SHORT = Mix(
    name="short",
    systems=Zipf(5000, 1.0, LogNormal(40, 0.5, 10, 100)),
    documents=NO_DOCUMENTS,
    document_share=0,
    message_tokens=LogNormal(500, 1.0, 8, 8000),
    reply_tokens=LogNormal(250, 0.8, 4, 2000),
    think_s=LogNormal(60, 1.0, 2, 900),
    follow_up_odds=0,
)
_READERS = Mix(
    name="readers",
    systems=Zipf(200, 1.0, LogNormal(600, 0.5, 100, 3000)),
    documents=Zipf(400_000, 0.8, LogNormal(35_000, 0.6, 8000, 110_000)),
    document_share=1,
    message_tokens=LogNormal(60, 0.8, 8, 1000),
    reply_tokens=LogNormal(250, 0.7, 4, 2000),
    think_s=LogNormal(50, 0.9, 2, 900),
    follow_up_odds=0.7,
)
_TOOLS = Mix(
    name="tools",
    systems=Zipf(1000, 1.0, LogNormal(6000, 0.5, 1000, 20_000)),
    documents=NO_DOCUMENTS,
    document_share=0,
    message_tokens=LogNormal(800, 1.3, 8, 20_000),
    reply_tokens=LogNormal(120, 0.9, 4, 2000),
    think_s=LogNormal(2, 1.2, 0.05, 120),
    follow_up_odds=0.92,
)
_SESSIONS = Mix(
    name="sessions",
    systems=Zipf(160, 0.0, LogNormal(4096, 0, 4096, 4096)),
    documents=NO_DOCUMENTS,
    document_share=0,
    first_message_tokens=LogNormal(14_000, 1.0, 200, 90_000),
    message_tokens=LogNormal(600, 1.2, 8, 20_000),
    reply_tokens=LogNormal(180, 0.9, 4, 2000),
    think_s=LogNormal(13, 1.4, 0.05, 900),
    follow_up_odds=11 / 12,
)
_CODERS = Mix(
    name="coders",
    systems=Zipf(400, 1.0, LogNormal(10_000, 0.4, 2000, 25_000)),
    documents=NO_DOCUMENTS,
    document_share=0,
    first_message_tokens=LogNormal(25_000, 0.7, 2000, 80_000),
    message_tokens=LogNormal(700, 1.4, 8, 15_000),
    reply_tokens=LogNormal(100, 1.0, 4, 2000),
    think_s=LogNormal(4, 1.5, 0.05, 300),
    follow_up_odds=0.96,
    burst_factor=3,
)
_CROWD = Mix(
    name="crowd",
    systems=Zipf(JUST_ONE, 1.0, LogNormal(1000, 0, 1000, 1000)),
    documents=Zipf(JUST_ONE, 1.0, LogNormal(29_000, 0, 29_000, 29_000)),
    document_share=1,
    message_tokens=LogNormal(40, 0.7, 8, 500),
    reply_tokens=LogNormal(200, 0.7, 4, 2000),
    think_s=LogNormal(30, 0.9, 2, 600),
    follow_up_odds=0.3,
)
_BATCH = Mix(
    name="batch",
    systems=Zipf(100, 1.0, LogNormal(1000, 0.5, 100, 5000)),
    documents=NO_DOCUMENTS,
    document_share=0,
    message_tokens=LogNormal(6000, 0.8, 200, 60_000),
    reply_tokens=LogNormal(400, 0.6, 4, 2000),
    think_s=LogNormal(60, 1.0, 2, 900),
    follow_up_odds=0,
    burst_factor=8,
    flex=True,
    deadline_s=300,
)


def short_chats(setting: Setting) -> Scenario:
    """Single questions with nothing to reuse: decode and the schedulers' own speed are what count."""
    return _blend(setting, (_SHORT, skewed_rates(setting, 80_000)))


def long_documents(setting: Setting) -> Scenario:
    """Several short questions about each long document: a miss costs seconds, and memory is tight."""
    return _blend(setting, (_READERS, skewed_rates(setting, 7000)))


def tool_loops(setting: Setting) -> Scenario:
    """A program calls the model a dozen times in a row, with a tool's output added each time."""
    return _blend(setting, (_TOOLS, skewed_rates(setting, 35_000)))


def sessions(setting: Setting) -> Scenario:
    """Long working sessions, each opened with a long text of its own. Pauses between turns are heavy-tailed."""
    return _blend(setting, (_SESSIONS, skewed_rates(setting, 20_000)))


def mixed(setting: Setting) -> Scenario:
    """Four products on one fleet. Their requests' costs differ a thousandfold, and so does their slack."""
    return _blend(
        setting,
        (_CODERS, skewed_rates(setting, 8000)),
        (_SHORT, skewed_rates(setting, 8000)),
        (chat_mix(setting), skewed_rates(setting, 3500)),
        (_READERS, skewed_rates(setting, 500)),
    )


def flash_crowd(setting: Setting) -> Scenario:
    """A quarter of the way in, a crowd asks about one 30,000-token prefix that no pod has seen."""
    crowd, arrives_s = skewed_rates(setting, 6000), max(setting.warmup_s + setting.seconds / 4, 1)
    return _blend(
        setting,
        (chat_mix(setting), skewed_rates(setting, 0.7 * REQUESTS_PER_S)),
        (_CROWD, lambda region, at_s: crowd(region, at_s) * (at_s >= arrives_s)),
    )


def flex_batch(setting: Setting) -> Scenario:
    """Chat, beside lumps of batch work that may take five minutes and should get out of its way."""
    chat = chat_mix(setting), skewed_rates(setting, 0.7 * REQUESTS_PER_S)
    return _blend(setting, chat, (_BATCH, skewed_rates(setting, 3000)))


def surge(setting: Setting) -> Scenario:
    """`peak`, with 60% more for the first 50 s. So the second minute is scored from 10 s after it ends."""
    chat, more = chat_mix(setting), skewed_rates(setting, 0.6 * REQUESTS_PER_S)
    return _blend(
        setting,
        (chat, skewed_rates(setting, REQUESTS_PER_S)),
        (
            replace(chat, name="surge", follow_up_odds=0),
            lambda region, at_s: more(region, at_s) * (0 <= at_s - setting.warmup_s < 50),
        ),
    )


def light(setting: Setting) -> Scenario:
    """`peak`'s prompts at a thirtieth of its rate, with short replies and calm links: for a first try."""
    mix = replace(chat_mix(setting), reply_tokens=LogNormal(80, 0.6, 4, 150))
    arrivals = partial(conversations, mix, skewed_rates(setting, REQUESTS_PER_S / 30), setting)
    return Scenario(setting.fleet, setting.duration_s, arrivals)


def _blend(setting: Setting, *parts: tuple[Mix, Rates]) -> Scenario:
    def arrivals(shard: Shard) -> Iterator[Arrival]:
        streams = [conversations(mix, rates, setting, shard) for mix, rates in parts]
        return iter(merge(*streams, key=lambda arrival: arrival.at_s))

    return Scenario(setting.fleet, setting.duration_s, arrivals, wandering_links(setting))
