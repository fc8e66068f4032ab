# A12: Resumes starved behind their own tenant's new requests

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** With several tenants on overloaded servers, accepted streams got no token while 700 new requests were admitted.

**Cause.** Failovers were charged to their tenants, against prefill lanes that the failure had shrunk, so every tenant became dominant. A
dominant tenant's resume was best-effort work, while its short new prompts were not.

**Fix.** A failover is not charged. A tenant's share goes to its resumes first: they give way only if they alone exceed its share of all
lanes. Once one has given way for a second, every scheduler refuses that tenant's new requests until it has been placed.

A review found that a tenant could then take most lanes by hanging up and resuming long prompts: 123 of another's 200 requests were refused,
where 2 had been. A resume that a working pod had let go of is now charged against the lanes that prefill, and 1 is refused.

**Test.** `tests/scheduler/test_accepted_work_first.py::test_a_tenants_share_goes_to_its_resumes_first`, and the two tests after it.
`resumes_starve_behind_new_requests` exits with 0.
The flood: `tests/scheduler/test_other_tenants.py::test_a_flood_of_resumes_after_hanging_up_leaves_lanes_for_others`.

**Cost.** A tenant whose resumes wait gets `429` for new requests meanwhile. `TenantUsage` has two new last fields.
