# A bound key's look-ups need a scheduler inside its geos

**Status:** not a bug

**Found by:** a model that tested the clients.

**How it showed.** Through the front or our client, look-ups and usage got no answer while the geography's schedulers were frozen. Any scheduler serves those when it is asked directly.

**Cause.** Every call of a bound key is kept inside, with content or without.

**What was tried.** Letting a call with no body go anywhere took one line, and worked. It was undone, since release 0.4.0 promises that the client and the front call no scheduler outside with that key. The manual now says to ask one directly.
