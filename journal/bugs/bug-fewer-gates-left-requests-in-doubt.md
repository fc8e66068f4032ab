# Lowering `gates` left every region's cancelled requests in doubt

**Found by:** a model that tested an operator's steps on a live cluster.

**How it showed.** Three recording gates were drained, and the fleet file was published without them. Unfinished resumable requests of the next 56 s were final as `unknown`, in the other region too.

**Cause.** The trio was retired from its last marks, and requests since then did not name it. So it might have saved their resumes.

**Fix.** The last node of a trio closes if the operator drained it, so no retirement is needed. A trio that signals have stopped is named within 4 s, and requests that name it settle without it.
To trust the retirement instead would have missed the resumes of a trio that starts again cut off.

**Test.** `test_gates_that_the_operator_drained_leave_no_hole_and_no_doubt` in `tests/records/test_departures.py`, and the tests of a stopped trio in `test_silent_trio.py`.

**Cost.** A trio that was drained whole saves nothing after a restart until it reaches the store. A request that names a trio is never resumed on that trio's word, even once it is back.
