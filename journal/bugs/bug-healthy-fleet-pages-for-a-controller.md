# Alerts paged for what the fleet does not have

**Status:** fixed

**Found by:** a model that tested the operating of a cluster

**How it showed.** A fleet with no controller paged with `NoControllerLeads`, and a removed region with `NoScheduler`, both for ever.

**Cause.** The rules could not know the fleet file.

**Fix.** Schedulers export the fleet's regions and its count of controllers, and the rules ask those.

**Test.** `deploy/prometheus/alerts_test.yml`.

**Cost.** None.
