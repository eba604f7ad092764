# A MySQL login over TLS became `unknown` time in the caller

**Found by** the outside check of the clients, in work that was not yet released.

**How it showed.** With a connection for each request, 76% of all time was `unknown`. 0.2.0 had 75% as the database's.

**Cause.** The new framer took the request for TLS as control. The server's hop then began only after the handshake, while the caller's call spanned all of it.

**Fix.** That packet begins the login's hop, as before. `unknown` is 2%, and the database has 79%. It cost nothing.

**Test.** `Mysql.GivesWayToTls`.
