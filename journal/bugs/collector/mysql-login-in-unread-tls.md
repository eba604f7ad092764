# A MySQL login inside TLS that is not read counted as a request

**How it showed.** Ten connections with one query each gave more than ten requests.

**Cause.** The framer gave way to TLS and forgot that a login was due.

**Fix.** It hands that on, as PostgreSQL's does. The first turn is the login, and so is the next if the server's last record has the six bytes of a demand for the password. That left up to 15 requests: the client's goodbye was listed if the server closed first. A record of five bytes is a command with no argument, and is now no request either. Four runs of four then gave ten.

**Rejected.** A change of method has 48 bytes, but so can a success that names a long database. That would hide the first query of every such connection, so the second turn of such a login still counts.

**Tests.** `graphs/mysql_login_in_unread_tls`, `Mysql.ItsLoginAndPingsAreNoRequestsInsideTlsThatIsNotRead`.
