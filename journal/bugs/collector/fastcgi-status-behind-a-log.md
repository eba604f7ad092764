# PHP-FPM's 500 had no status if PHP had logged 2 KiB first

**Found by** the outside check of the collector, in 0.6.0.

**Cause.** The kernel copied 2 KiB of each reply until a head had been missed. Web servers open a connection for each request, so that lesson was never used.

**Fix.** It copies up to 64 KiB of each transfer until a reply has passed that size.

**Cost.** Pages are copied whole where only their starts were. That was not measured for PHP. For HTTP's uploads, copying 30 KB cost the collector about 70 µs: see [what is copied](../../collector/what-is-copied-of-a-request.md).

**Test.** `FastCgi.TheFirstReplyIsCopiedFarEnoughForAHeadBehindALongLog`.
