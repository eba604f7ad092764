# A plain HTTP/2 POST passed for gRPC, and its name left the host

**Found by** the outside check of real clients: with `--name-routes`, 50 of 50 names in `/Users/NAME` were sent.

**Cause.** gRPC was known by the shape of its path, and its methods are exempt from the rules that hide names.

**Fix.** The content type decides. Where that was sent before the collector looked, the path must name a service in a package.

**Cost.** On such an older connection, a service with no package is named as plain HTTP is.

**Tests.** `Http2.KnowsGrpcByItsContentType`, `Routes.OnlyAServiceInAPackagePassesForGrpcByItsPath`.
