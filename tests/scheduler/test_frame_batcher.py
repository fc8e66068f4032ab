from lanternfall.protocol.tokens import GOES_ON, pack_row
from lanternfall.scheduler.streams.sequencer import FrameBatcher


class Stage:
    """A port whose timers run only when asked, one at a time."""

    def __init__(self):
        self.time_s, self.timers, self.tables = 0.0, [], []
        self.frame_batcher = FrameBatcher(self, self.tables.append)
        self.frame_batcher.table_rows = 32

    def now_s(self):
        return self.time_s

    def call_at(self, at_s, callback, *args):
        self.timers.append((at_s, callback, args))

    def turn(self):
        self.timers.sort(key=lambda timer: timer[0])
        at_s, callback, args = self.timers.pop(0)
        self.time_s = max(self.time_s, at_s)
        callback(*args)

    def settle(self):
        while self.timers:
            self.turn()
        return self.tables


def frame(rows, position=1):
    return b"".join(pack_row(slot, position, bytes(4), GOES_ON) for slot in range(rows))


def test_a_lone_frame_does_not_wait_and_those_close_behind_it_are_gathered_by_pod():
    stage = Stage()
    for sender, position in ("c", 1), ("a", 1), ("b", 1), ("a", 2):
        stage.frame_batcher.add(sender, frame(3, position))
    assert stage.tables == [{"c": frame(3)}]
    assert stage.settle()[1:] == [{"a": frame(3), "b": frame(3)}, {"a": frame(3, 2)}]


def test_the_frames_of_one_tick_go_together_and_wait_no_longer():
    stage = Stage()
    stage.frame_batcher.set_ticking(True)
    for sender in "abc":
        stage.frame_batcher.add(sender, frame(3))
    assert (stage.settle(), stage.time_s) == ([dict.fromkeys("abc", frame(3))], 0)


def test_a_first_token_overtakes_the_rest_of_a_large_frame():
    stage = Stage()
    stage.frame_batcher.add("a", frame(1000))
    stage.frame_batcher.add("b", frame(1, position=0))
    first, overtaking, *rest = stage.settle()
    assert overtaking == {"b": frame(1, position=0)}
    assert b"".join(table["a"] for table in (first, *rest)) == frame(1000)


def test_slow_turns_do_not_hold_a_large_frame_back_for_one_turn_a_slice():
    stage = Stage()
    stage.frame_batcher.add("a", frame(1000))
    stage.time_s += 0.155
    stage.turn()
    assert b"".join(table["a"] for table in stage.tables) == frame(1000)


def test_a_backlog_that_would_take_seconds_is_released_in_order_over_many_turns():
    def release_slowly(table):
        stage.tables.append(table)
        stage.time_s += 0.1

    stage = Stage()
    stage.frame_batcher._release = release_slowly
    stage.frame_batcher.add("a", frame(1000))
    stage.time_s += 0.155
    stage.turn()
    stage.frame_batcher.add("a", frame(40, position=2))
    assert len(stage.tables) == 3 and stage.frame_batcher.behind_s == stage.time_s
    stage.time_s += 0.45  # Tokens get as long as that other work took.
    stage.turn()
    assert len(stage.tables) == 8
    assert b"".join(table["a"] for table in stage.settle()) == frame(1000) + frame(40, position=2)
    assert stage.frame_batcher.behind_s == 0
