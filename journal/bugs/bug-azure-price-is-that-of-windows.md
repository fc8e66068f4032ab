# The example for Azure's prices could print that of Windows

**Status:** fixed

**Found by:** a model that tried other projects' public bugs on ours, with made-up rows.

**How it showed.** `price-azure.sh` printed the price of a product whose name ends in `Win`, or of Cloud Services, if that row came last.

**Cause.** It left out only names with `Windows`.

**Fix.** It leaves out those two as well. That cost nothing, and nothing else was tried. Azure's real list was not read.

**Test:** `tests/deploy/test_price_commands.py`.
