# Long prompts rented only one large pod, however many were refused

**Status:** fixed

**Found by:** reading the code

**How it showed.** Of 25 long prompts, 7 were served, while the sizer rented cheap pods that could hold none of them.

**Cause.** A need for memory was owed one pod, and the sizer took any pod to do for its work.

**Fix.** Schedulers report what each need's streams fill. Its share of that, times its model's measured demand, is its work. It is always owed that work over 0.8, and while its model is refused, that work plus twice its square root. It keeps the larger figure for as long as it has the pods.

**Test.** `tests/controller/test_large_pods.py`.

**Cost.** Large pods run with the same slack as a small fleet of their own would. After a first large pod has booted, the refusals from before can rent a second one for a slot or two.

**What failed.** Summing the streams' memory, and growing when the pods were half full, stopped at two pods. Two servers refused most prompts at 35% full, since one of them only prefills.
