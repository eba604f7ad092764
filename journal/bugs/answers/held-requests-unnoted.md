# Requests that a late host held back were missing without a word

**Found by** a check of the fixes for late hosts.

**How it showed.** While a traced caller was late, an untraced client's requests from the same address were not listed.

**Cause.** Each could be a call of the late host. Only its events can tell, since the callee sees just an address and a port.

**Fix.** None for the delay. The list now says that a host is late and what that holds back.

**Cost.** One more head is read for a list that reaches provisional windows.

**Set aside.** Showing those of an endpoint that the late host has never called would list its first call there as a whole request. A wrong request is worse than a late one.

**Tests.** `Requests.SayThatALateHostHoldsSomeBack`. `readers/shared_address_hidden` shows the delay.
