# The chart and the manifests sent prompts and keys in the clear

**Status:** fixed

**Found by:** a model that read the code and the manual (A4)

**How it showed.** Neither used `--tls`, and the chart had no setting for it.

**Cause.** A certificate had to name every node's address, and a pod's address is not known in advance.

**Fix.** A self-signed certificate that is its own authority need not name addresses, since nobody else can have one that is trusted. The chart makes or takes such a Secret, the manifests take one, and both use it by default.

**What failed, or was rejected.** A certificate for each pod needs the authority's key in every pod, which protects no better. Pods' DNS names would make every connection depend on DNS. Never checking names would weaken a fleet whose authority is its company's.

**Test.** `tests/deploy/test_certificates.py` and `test_manifests.py`. `test_rollout.py` and the chart's tests now run over TLS.

**Cost.** The API speaks HTTPS, so its clients need the certificate. Turning TLS on takes a full stop. A small message costs about 3 µs more.
