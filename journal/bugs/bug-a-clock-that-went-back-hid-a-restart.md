# A clock that went back hid a scheduler's restart

**Status:** fixed, if the scheduler keeps its disk

**Found by:** a model that read how lost connections settle.

**How it showed.** A scheduler crashed, and the fleet's time went back before it started again. Its last requests took six hours to become final.

**Cause.** A start mark ended only the connections whose facts were older than itself. Incarnations alone cannot order runs, since a replaced machine may only be cut off, and still serve.

**Fix.** Each run holds the lock of a folder on its disk, and writes its incarnation there. So a run knows that those which it finds there have ended, and its start mark names the last four.
Their connections count as lost once the marks pass their deadlines. No clock is compared.

| Option | Result |
|---|---|
| Note the fleet's time on disk every 2 s, and date the next start no earlier | Not built. It adds a sync to a busy scheduler, and a start that is dated ahead could end a later run's connections |
| Repeat the start mark now and then | Not built. A cut-off former machine would end its successor's connections |
| A mark of its own for each ended run | Not built. Every look-up copies the marks, which would grow with each roll |

**Test.** `test_a_lost_leg_settles_at_its_deadline_though_the_clock_went_back_at_the_restart` in `tests/records/test_lost_legs.py`, and the last two in `tests/records/test_next_run.py`.

**Cost.** One or two small writes at a scheduler's start, and nothing later. Release 0.4.0 ignores the folder and the field.
