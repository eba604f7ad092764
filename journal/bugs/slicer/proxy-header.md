# The PROXY header hid protocols and made requests

**Found by** the outside check of the requests. Behind a balancer half of the HTTP/1 requests had no endpoint or status, 50 HTTP/2 requests were listed as 73 to 87, and each MySQL login was a request.

**Cause.** No framer knew the header. Read with a request it hid that, and read alone it opened a hop.

**Fix.** `ProxyHeader` takes either version off the client's first bytes before any framer sees them, however they are cut. A transfer that holds nothing else is set-up.

**Cost.** None.

**Tests.** `Layer.LooksPastABalancersHeader`, and `proxy_protocol` and `mysql_proxy_header` in `tests/known/graphs`.
