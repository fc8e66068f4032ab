# An open call resumed outside its geos

**Status:** fixed

**Found by:** a model that tested the clients and tenants on a live cluster.

**How it showed.** A tenant was bound during a stream, and its scheduler was killed. The resume took the prompt and the reply so far abroad, though the client had seen the binding.

**Cause.** A call kept its own copy of the binding.

**Fix.** It keeps none, and asks before each try.

**Test.** `tests/api/test_leaks.py`, of whose 20 stories 14 failed before the fixes.

**Cost.** A few look-ups in a dictionary for each try.
