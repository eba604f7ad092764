# Unlike services were one tier

**Found by** the outside check of the collector. The case of pods came from reading Knative's defaults.

**How it showed.** `paymentreconciliation`, `ledger-v2-8080` and `run-scheduler` all had their program's tier. Two Deployments with a container `app` had one.

**Cause.** Services were judged by the rule for threads' names, which have 15 bytes. A pod's tier left out the pod.

**Fix.** Services and containers have a rule that spares long words, versions and ports. A pod's tier has its controller's name, unless the container has that name too.

**Cost.** Some tiers in Kubernetes change their name once. Rules still match the old one.

**The first fix had a fault,** which a second check found. `uwsgi@shop.ini` read as an e-mail address, and lost its tier. The endings of settings' files are now no domains, and templates are sought in more of systemd's folders.
An instance that is named for a domain is still masked if its template is not found.

**Tests.** `Units.WithOrdinaryNamesKeepThem`, `Units.OfPodsShareAWorkloadOnlyWithTheirReplicas`, `Units.OfATemplateForSitesStayApart`.
