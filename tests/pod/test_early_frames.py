"""Tokens wait for their pod's next frame, unless that would make them late."""

from msgspec.structs import replace

from lanternfall.protocol.serving import Listening, Offer, TokenFrame
from lanternfall.protocol.tokens import POSITION, SLOT, unpack_rows
from tests.scheduler.rig import Rig

TOKENS, REGULAR_DELIVERIES = 200, 52


class Story:
    """A pod whose steps are at the TPOT SLO, so that a stream keeps the slack that it starts with."""

    def __init__(self, delay_s=0.0, streams=40):
        self.rig = Rig(decode=1, decode_d_ms=49, decode_e_ms=0.001)
        self.rig.tamper = self._tamper
        self.late_slots, self.scheduler_stall_s = set(), 0.0
        self._due_s, self._taken_s, self._delay_s = {}, 0.0, delay_s
        self.start(streams, slack_taken_s=0.0, tokens=2 * TOKENS)

    def start(self, count, slack_taken_s, tokens=TOKENS):
        self._taken_s, clients = slack_taken_s, []
        for _ in range(count):
            clients.append(self.rig.ask(100, tokens, ignore_eos=True))
            self.rig.run_for(0.013)
        self.rig.run_for(0.5)
        return clients

    def _tamper(self, sender, to, message):
        now_s = self.rig.cluster.clock.now_s
        if isinstance(message, Offer):
            reply = replace(message.reply, slo_in_s=message.reply.slo_in_s - self._taken_s)
            self._due_s[message.attempt % 2**32] = now_s + reply.slo_in_s
            return replace(message, reply=reply)
        if isinstance(message, Listening):
            return replace(message, stall_s=self.scheduler_stall_s)
        if isinstance(message, TokenFrame):
            for slot, position in unpack_rows(message.rows)[:, [SLOT, POSITION]].tolist():
                if now_s + self._delay_s > self._due_s[slot] + 0.05 * position:
                    self.late_slots.add(slot)
        return message


def test_only_a_stream_that_is_short_of_slack_gets_early_frames_and_they_keep_it_on_time():
    story = Story()
    (hurried,), (relaxed,) = story.start(1, slack_taken_s=0.38), story.start(1, slack_taken_s=0.0)
    story.rig.finish()
    assert not story.late_slots
    assert len(relaxed.deliveries_s) <= REGULAR_DELIVERIES < len(hurried.deliveries_s) - 10


def test_a_stream_that_has_missed_its_slo_gets_none():
    story = Story()
    (late,) = story.start(1, slack_taken_s=0.6)
    story.rig.finish()
    assert len(late.deliveries_s) <= REGULAR_DELIVERIES


def test_when_most_streams_are_short_of_slack_early_deliveries_stay_a_small_share():
    story = Story()
    hurried = story.start(200, slack_taken_s=0.38)
    story.rig.finish()
    early = sum([len(client.deliveries_s) - REGULAR_DELIVERIES for client in hurried])
    assert 0 < early < 0.25 * 240 * REGULAR_DELIVERIES
    assert story.late_slots


def test_a_stream_that_is_only_just_on_time_is_given_room_for_a_delay_on_the_way():
    story = Story(delay_s=0.08)
    story.start(3, slack_taken_s=0.25)
    story.rig.finish()
    assert not story.late_slots


def test_a_server_whose_few_streams_are_all_new_keeps_them_all_on_time():
    story = Story(streams=0)
    story.start(20, slack_taken_s=0.3)
    story.rig.finish()
    assert not story.late_slots


def test_tokens_leave_sooner_for_a_scheduler_that_says_that_it_stalls():
    story = Story(delay_s=0.125)
    story.scheduler_stall_s = 0.1
    story.rig.run_for(4)
    story.start(5, slack_taken_s=0.25)
    story.rig.finish()
    assert not story.late_slots
