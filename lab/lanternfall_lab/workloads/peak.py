"""`peak`: a chat assistant's busiest hour. journal/peak-workload.md says where each figure comes from."""

from functools import partial

import numpy as np

from lanternfall_lab.workloads.chat import Mix, conversations
from lanternfall_lab.workloads.scenario import Scenario, Setting
from lanternfall_lab.workloads.shapes import LogNormal, Zipf
from lanternfall_lab.workloads.weather import Level, skewed_rates, varying, wandering_links

REQUESTS_PER_S = 25_000
MEAN_PROMPT_TOKENS = 6000
MEAN_REPLY_TOKENS = 300
REUSABLE_RANGE = (0.4, 0.8)

# Traffic with less to reuse has fewer follow-ups and longer private messages. Fitted with
# `lanternfall_lab.studies.census`.
_REUSABLE = (0.4, 0.5, 0.6, 0.7, 0.8)
_FOLLOW_UP_ODDS = (0.3, 0.37, 0.44, 0.5, 0.5)
_MESSAGE_TOKENS = (3190, 2540, 1900, 1310, 780)


def chat_mix(setting: Setting) -> Mix:
    odds = float(np.interp(setting.reusable, _REUSABLE, _FOLLOW_UP_ODDS))
    message_tokens = float(np.interp(setting.reusable, _REUSABLE, _MESSAGE_TOKENS))
    history_tokens = odds / (1 - odds) * (message_tokens + MEAN_REPLY_TOKENS)
    shared_tokens = MEAN_PROMPT_TOKENS - message_tokens - history_tokens  # Half system prompt, half document.
    document_tokens = LogNormal(10_000, 0.8, 1000, 30_000)
    return Mix(
        name="chat",
        systems=Zipf(5000, 1.0, LogNormal(shared_tokens / 2, 0.9, 50, 30_000)),
        documents=Zipf(1_000_000, 1.0, document_tokens),
        document_share=shared_tokens / 2 / document_tokens.mean,
        # Mostly a typed line or two; the tail is pasted files and search results, which nobody else sends.
        message_tokens=LogNormal(message_tokens, 1.8, 8, 50_000),
        reply_tokens=LogNormal(MEAN_REPLY_TOKENS, 0.8, 4, 2000),
        think_s=LogNormal(160, 1.0, 2, 1800),
        follow_up_odds=odds,
    )


def peak(setting: Setting, level: Level = lambda _at_s: 1.0) -> Scenario:
    rates = varying(skewed_rates(setting, REQUESTS_PER_S), level)
    arrivals = partial(conversations, chat_mix(setting), rates, setting)
    return Scenario(setting.fleet, setting.duration_s, arrivals, wandering_links(setting))
