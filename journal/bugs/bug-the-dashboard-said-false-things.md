# The dashboard and `status` said false things

**Found by** a model that used the dashboard in a browser, as an operator would.

| How it showed | Cause | Fix |
|---|---|---|
| "100% good" while every first token was 20 s late | Late first tokens were taken from the completions of the same 10 s | A late request is counted as it completes |
| "0 refused" while half of the requests got `421` | Nothing counted them | They count as offered and refused. Tenants show their `geos`, and regions their `geo` |
| "Kill its region's schedulers" killed those of the drop-down | The page did not ask who served the chat | It reads that from the chat's record |
| A finished request had no status, even once it was picked | Polls see only a sample | A look-up fills in its row, or adds one |
| A pod that had just booted was "Not answering" for a second | The cloud said so before a scheduler heard it | It is booting for up to 10 s more |
| `h100-spot` and `a100-spot` were both labelled "spot" | The label kept one word | It keeps the pool's name |
| A request's record stayed after the key was replaced with a wrong one | Only the lists were redrawn | The record goes too |
| The traffic switch stayed on after its call failed | | It goes back |
| `prices set` on plain `up` spoke of `--commands` | One message covered two causes | Each has its own |
| `dashboard --store` printed an address, and then refused the store of `up` | It checked late | It checks first |

**Not fixed.** The median first token comes from the buckets of vLLM's histogram, so 19.8 s can show as 15 s. The page now calls it rough. A request that is resumed elsewhere counts as on time there.

**Tests.** `tests/dashboard/test_what_is_good.py`, `test_page_labels.py` and the last two of `test_snapshot.py`. The last three rows have none. The test that fed made-up counters to the rates is gone, since the fault was in what the scheduler counted.

**Cost.** Our client's first call with a bound key may get one `421` before it succeeds inside, and that now counts as a refusal.
