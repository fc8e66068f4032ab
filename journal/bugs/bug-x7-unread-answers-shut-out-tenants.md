# X7: One tenant's unread answers shut the others out

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** 80 unread answers got all of another tenant's requests refused. With TLS they added 1.4 GB, and were
not charged.

**Cause.** An unread answer was added to the pool for bodies with no check. The event loop's TLS never said that a large
write was stuck.

**Fix.** Unread answers have a pool of their own, and room is reserved before one is written, or recorded as completed.
Without room, `/tokenize` gets `429` and a reply `reply_not_read`. A finished stream's unread tokens count too. Our TLS
layer writes straight to the socket, so congestion shows.

Review found three gaps. The kernel took megabytes of an answer, which was then not charged: it now takes about 256 KiB
beyond what is in flight. An answer could lose its charge while its ending was held. And a passthrough answer that got
`reply_not_read` was billed.

**Test.** `tests/api/test_slow_callers.py::test_answers_that_one_tenant_does_not_read_keep_to_its_share` and the
tests after it. `unread_answers_over_tls_are_uncharged` now exits with 0. `unread_answers_shut_out_tenants` did, but
its control can no longer be set up: since X16 each of its 80 one-word texts takes a new tokenizer, and most wait too
long. A copy with a space every 1,000 characters, and the same answers, exits with 0.

**Cost.** A tenant with 128 MiB unread at one scheduler has further large replies end with an error. A slow
reader counts as congested sooner.
