from lanternfall.model.token_rows import GOES_ON, ROW_BYTES, pack_row
from lanternfall.scheduler.inflow import Inflow


class Stage:
    """A port whose timers run only when asked, one at a time."""

    def __init__(self):
        self.time_s, self.timers, self.tables = 0.0, [], []
        self.inflow = Inflow(self, self.tables.append)

    def now_s(self):
        return self.time_s

    def call_at(self, at_s, callback, *args):
        self.timers.append((at_s, callback, args))

    def turn(self):
        self.timers.sort(key=lambda timer: timer[0])
        self.time_s, callback, args = self.timers.pop(0)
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
        stage.inflow.add(sender, frame(3, position))
    assert stage.tables == [{"c": frame(3)}]
    assert stage.settle()[1:] == [{"a": frame(3), "b": frame(3)}, {"a": frame(3, 2)}]


def test_a_first_token_overtakes_the_rest_of_a_large_frame():
    stage = Stage()
    stage.inflow.add("a", frame(1000))
    stage.inflow.add("b", frame(1, position=0))
    first, overtaking, *rest = stage.settle()
    assert overtaking == {"b": frame(1, position=0)}
    assert b"".join(table["a"] for table in (first, *rest)) == frame(1000)


def test_a_scheduler_that_is_behind_holds_back_a_bounded_number_of_rows():
    stage = Stage()
    for position in range(1, 21):
        stage.inflow.add("a", frame(1000, position))
    assert sum(len(table["a"]) for table in stage.tables) > 15_000 * ROW_BYTES
    assert b"".join(table["a"] for table in stage.settle()) == b"".join(frame(1000, n) for n in range(1, 21))
