# "Not live" went when dead hosts were given up

**Found by** the outside check of the page.

**How it showed.** With all collectors killed, the banner vanished after the silence limit, over the old rise.

**Cause.** Age counted only while a stream was open.

**Fix.** It also counts while a host is `silent`. It cost nothing.

**Test.** `tests/known/page/banner_goes_with_the_hosts.py`.
