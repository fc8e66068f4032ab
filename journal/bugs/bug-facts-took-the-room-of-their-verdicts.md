# Facts took the room that their verdicts needed

**Status:** fixed

**Found by:** a model that traced why usage stood still at full size.

**How it showed.** With the store's disks full of unsettled records, the live log filled too. The store then refused verdicts, so
nothing was released, and no archive could drop a file. Settling stopped until an operator made room.

**Cause.** Facts and verdicts had one limit, and the facts came first.

**Fix.** Recorders and writers stop at 7/8 of a partition (`records/room.py`). Marks and settlers may use the rest.

| Option | Why it lost, or won |
|---|---|
| A stream of its own for verdicts | A settler needs facts and verdicts in one order, and it is a new format |
| Ask for the stream's size before each shipment | One more round trip in each, also where a client waits for a writer's append |
| Ask on a timer | A backlog drains faster than any fixed period allows for, and an idle fleet asks for nothing |
| **An allowance of bytes, renewed when half is spent** | The allowances add up to 5/8 of the kept room, whatever the rates. An append waits for an answer only if it outruns the renewal |

Each node can pass its allowance by one entry. Allowances count bytes before compression, which more than makes up for that.

**Test.** `tests/records/test_full_log.py`, against a real server. Its expected failure now fills the log as a recorder does.

**Cost.** Facts have an eighth less of the live log. By arithmetic, a full-size fleet asks the store about 120 more questions a second, beside
5,500 appends. None of them writes.
