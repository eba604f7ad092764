# Legal redirects lost spans

**Found by** the outside check of the connectors.

**How it showed.** `?shard=2` led to `/v1/?shard=2`, and `../` and `#x` were sent as they stood.

**Cause.** The exporter joined the two addresses by hand.

**Fix.** Boost.URL resolves them.

**Cost.** None.

**Tests.** `test_a_relative_redirect_leads_where_it_would_in_a_browser`.
