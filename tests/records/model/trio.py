"""One trio of recorders, and one resume's `open`: what may a complete view be trusted for?

Time is in ticks. The request lives in ticks 2 and 3, faults may happen until then, and tick 4 lets marks pass.
"""

from typing import NamedTuple

from tests.records.model.search import replaced, require

LIFE = (2, 3)
LAST_TICK = 4


def span(after, through):
    """Returns the ticks of the request's life in that span, one bit for each."""
    return sum(1 << tick for tick in LIFE if after < tick <= through)


class Recorder(NamedTuple):
    is_waiting: bool = False  # It has started, and has not caught up yet.
    start: int = 1  # This run speaks only for later ticks.
    mark: int = 1  # It refuses this stamp, and earlier ones.
    skew: int = 0
    # On its disk.
    holds_fact: bool = False
    confirmed: int = 0  # The latest time that it has confirmed, to itself or to a peer.
    disk_since: int = 1  # The disk is believed to have lost nothing after this tick.
    is_disk_new: bool = False
    has_double: bool = False  # An earlier run of the same name is still alive.
    # What the store has from this name.
    stored_mark: int = 1
    covered: int = 0
    vouched: int = 0  # The ticks for which it has shipped a whole disk that it believes in.
    # What others have heard from this name.
    acked: int = 0
    is_ack_a_doubles: bool = False
    answered: int = -1


class State(NamedTuple):
    now: int = 2
    recorders: tuple = (Recorder(),) * 3
    faults: int = 0
    bad_disks: int = 0
    stamp: int = 0
    knows_of_new_disk: bool = False  # Of the fact's writer.
    is_saved: bool = False
    is_stored: bool = False
    is_void: bool = False  # A restore has left a gap, so the verdict is flagged.
    was_denied: bool = False  # A verdict has relied on there being no such fact.
    look_up_saw: bool | None = None


class Trio:
    def __init__(self, kinds, budget, bug=None, *, has_store=True, looks_up=False, bad_disks=1):
        self.start = State()
        self._kinds = kinds
        self._budget = budget
        self._bug = bug
        self._has_store = has_store
        self._looks_up = looks_up
        self._bad_disks = bad_disks

    def check(self, s):
        require(not (s.was_denied and s.is_saved), "a verdict misses no resume that was served")
        is_kept = s.is_stored or s.is_void or any(r.holds_fact for r in s.recorders)
        require(is_kept or not s.is_saved or s.bad_disks > 1, "a saved fact outlives one disk")
        if s.look_up_saw is False and self._is_complete(s, with_answers=True):
            is_read = s.is_stored and self._bug != "a look-up reads the store first"
            require(is_read, "a complete look-up sees every saved fact")

    def check_at_rest(self, s):
        require(not any(r.is_waiting for r in s.recorders), "every recorder catches up")
        if self._has_store and s.bad_disks < 2:
            require(s.is_void or self._is_complete(s), "a view becomes complete")
            require(s.is_void or s.is_stored or not s.is_saved, "a saved fact reaches the store")
        if s.stamp and not s.is_saved:
            is_too_late = any(r.mark >= LIFE[-1] for r in s.recorders)
            require(is_too_late, "a resume is saved unless its time is up")

    def _is_complete(self, s, with_answers=False):
        a, b, c = (r.covered | max(r.answered, 0) * with_answers for r in s.recorders)
        ticks = a | b | c if self._bug == "one mark is enough" else a & b | a & c | b & c
        marks = sorted(r.stored_mark for r in s.recorders)
        a, b, c = (r.vouched for r in s.recorders)
        if self._bug != "overlapping restarts leave a gap":
            ticks |= (a & b | a & c | b & c) & span(0, marks[self._bug == "two whole disks are enough"])
        return ticks == span(0, LAST_TICK) and not s.is_void

    def _with(self, s, index, recorder, **fields):
        """Recorders are alike, so sorting them merges states that differ only by their names."""
        return s._replace(recorders=tuple(sorted(replaced(s.recorders, index, recorder))), **fields)

    def moves(self, s):
        if s.now < LAST_TICK:
            yield "a tick passes", s._replace(now=s.now + 1)
        if 0 < s.stamp < LIFE[-1] and not s.is_saved and any(r.mark >= s.stamp for r in s.recorders):
            yield "the refused fact is stamped again", self._stamped_again(s)
        if self._is_complete(s) and not s.is_stored:
            yield "the request is settled", s._replace(was_denied=True)
        for index, r in enumerate(s.recorders):
            for name, after in self._catch_up(s, index, r) if r.is_waiting else self._work(s, index, r):
                yield f"recorder {index} {name}", after

    def _stamped_again(self, s):
        if self._bug == "answers to two stamps are added":
            return s._replace(stamp=s.stamp + 1)
        unheard = sorted(r._replace(acked=0, is_ack_a_doubles=False) for r in s.recorders)
        return s._replace(stamp=s.stamp + 1, recorders=tuple(unheard))

    def _agreed_time(self, s):
        """Returns the middle clock, which is also what any two clocks that agree say."""
        return s.now + sorted(r.skew for r in s.recorders)[1]

    def _catch_up(self, s, index, r):
        peers = s.recorders[:index] + s.recorders[index + 1 :]
        floors = {}
        if not (self._bug == "a waiting recorder tells nobody" and any(peer.is_waiting for peer in peers)):
            floors["both peers"] = max(max(peer.mark, peer.confirmed) for peer in peers)
        may_skip_peers = self._bug in ("a run starts by its own clock", "a new disk asks only the store")
        if self._has_store and (may_skip_peers or not r.is_disk_new):
            floors["the store"] = max(each.stored_mark for each in s.recorders)
        time = s.now + r.skew if self._bug == "a run starts by its own clock" else self._agreed_time(s)
        for source, floor in floors.items():
            start = max(time, r.mark, 0 if self._bug == "a run does not catch up" else floor)
            caught_up = r._replace(is_waiting=False, is_disk_new=False, start=start, mark=start)
            if r.is_disk_new:
                caught_up = caught_up._replace(disk_since=start)
            if self._bug == "a run speaks for the run before it":
                caught_up = caught_up._replace(start=r.start)
            yield f"catches up from {source}", self._with(s, index, caught_up)

    def _work(self, s, index, r):
        is_in_time = s.stamp > r.mark or self._bug == "a stamp behind the mark is taken"
        if s.stamp and is_in_time and not r.acked:
            taken = r._replace(holds_fact=True, confirmed=s.stamp, acked=s.stamp)
            is_told = any(each.has_double and not each.is_waiting for each in s.recorders)
            is_told &= self._bug not in ("a new disk asks only the store", "two runs share a disk")
            for witnessed in self._confirm_time(s, index):
                told = witnessed._replace(knows_of_new_disk=s.knows_of_new_disk or is_told)
                yield f"takes the fact stamped {s.stamp}", self._count_acks(self._with(told, index, taken))
        mark = max(r.mark, self._agreed_time(s) - 1)
        if self._has_store:
            shipped = r._replace(
                mark=mark,
                holds_fact=False,
                stored_mark=max(mark, r.stored_mark),
                covered=r.covered | span(r.start, mark),
                vouched=r.vouched | span(r.disk_since, mark),
            )
            is_stored = s.is_stored or (r.holds_fact and self._bug != "a mark overtakes its facts")
            yield f"ships, with mark {mark}", self._with(s, index, shipped, is_stored=is_stored)
        if self._has_store and r.holds_fact:
            yield from self._leave_it_to_another(s, index, r, mark)
        if s.look_up_saw is False and r.answered < 0:
            answered = r._replace(answered=span(r.start, LAST_TICK))
            yield "answers the look-up", self._with(s, index, answered, look_up_saw=r.holds_fact)

    def _leave_it_to_another(self, s, index, r, mark):
        """A recorder with a backlog marks as far as its oldest file, and forgets what a receipt covers."""
        if s.is_stored or self._bug == "a file is dropped with no receipt":
            yield "gets a receipt", self._with(s, index, r._replace(holds_fact=False))
        if self._bug != "a mark overtakes its backlog":
            mark = min(mark, r.acked - 1)
        if mark > r.stored_mark:
            marked = r._replace(
                mark=max(mark, r.mark),
                stored_mark=mark,
                covered=r.covered | span(r.start, mark),
                vouched=r.vouched | span(r.disk_since, mark),
            )
            yield f"marks {mark} beside its backlog", self._with(s, index, marked)

    def _confirm_time(self, s, index):
        """Yields the states in which a peer has agreed, and noted, that the fact's stamp is not in the future."""
        if self._bug == "a stamp is judged by one clock":
            if s.stamp <= s.now + s.recorders[index].skew:
                yield s
        elif s.stamp <= self._agreed_time(s):
            for other, peer in enumerate(s.recorders):
                if other != index and s.stamp <= s.now + peer.skew:
                    yield s._replace(recorders=replaced(s.recorders, other, peer._replace(confirmed=s.stamp)))

    def _count_acks(self, s):
        acks = sum(r.acked > 0 and not (r.is_ack_a_doubles and s.knows_of_new_disk) for r in s.recorders)
        return s._replace(is_saved=s.is_saved or acks >= (1 if self._bug == "one answer saves a fact" else 2))

    def faults(self, s):
        if not s.stamp:
            for stamp in LIFE:  # A scheduler's clock may say anything.
                yield f"a resume is stamped {stamp}", s._replace(stamp=stamp)
        if self._looks_up and s.is_saved and s.look_up_saw is None and not s.is_stored:
            yield "a look-up begins", s._replace(look_up_saw=False)
        for index, r in enumerate(s.recorders):
            if r.has_double and s.stamp and s.stamp <= s.now and not r.acked:
                acked = r._replace(acked=s.stamp, is_ack_a_doubles=True)
                yield (
                    f"recorder {index}'s double takes the fact",
                    self._count_acks(self._with(s, index, acked)),
                )
        if s.faults < self._budget and s.now <= LIFE[-1]:
            yield from self._breakages(s._replace(faults=s.faults + 1))

    def _breakages(self, s):
        if "restore" in self._kinds:
            lost = sorted(r._replace(stored_mark=1, covered=0, vouched=0) for r in s.recorders)
            is_void = self._bug != "a restore voids nothing"
            yield "the store is restored", s._replace(recorders=tuple(lost), is_stored=False, is_void=is_void)
        if "all clocks" in self._kinds and s.now > LIFE[0]:
            yield "every clock goes back", s._replace(now=s.now - 1)
        for index, r in enumerate(s.recorders):
            for kind, broken, is_disk_bad in self._harms(s, r):
                if kind in self._kinds:
                    after = self._with(s, index, broken, bad_disks=s.bad_disks + is_disk_bad)
                    yield f"recorder {index}: {kind}", after

    def _harms(self, s, r):
        restarted = r._replace(is_waiting=True)
        yield "restart", restarted, False
        if self._bug == "two runs share a disk" and not s.stamp:
            yield "restart", restarted._replace(has_double=True), False
        emptied = restarted._replace(holds_fact=False, confirmed=0, mark=0, is_disk_new=True)
        if s.bad_disks < self._bad_disks:
            yield "empty disk", emptied, True
            yield "second machine", emptied._replace(has_double=True), True
            # This disk has its last receipt, so nothing shows that it has lost a fact since.
            yield "old disk", restarted._replace(holds_fact=False, confirmed=0), True
        if r.skew or not any(each.skew for each in s.recorders):  # One clock may be wrong.
            for skew in {-1, 0, 1} - {r.skew}:
                yield "clock", r._replace(skew=skew), False
