# Connections that are turned away, and waits that time out

## The problem

Three common incidents got a vague first answer, because the fact that decides each was in no graph.

| Incident | Answer | What was missing |
|---|---|---|
| MariaDB is at `max_connections` | "edge answers 500, by itself or for wiki". 0% of calls to db failed, while 620 connections got error 1040 | The slicer dropped the call, as it does any connection that is only set up |
| A callee's certificate expires | "the errors begin in app" | The same, and the collector took the alert for a goodbye |
| A resolver drops 1% of queries | "api thread node sleeping (in poll)" | That the sleep ended with a query unanswered |

## What was done

**An error in place of a greeting.** The collector already reported it, with its code. The slicer counted a login as refused only once the client had written. MySQL's server speaks first, so that condition went.

**Failed handshakes.** The TLS framer reports an alert that ends a handshake as a failed turn, with a code that holds the alert and which end sent it. It reuses the way of MySQL's error, so no event or field is new. The call is `refused`, and the verdict finds its server by who used to answer at that address.

| Caller | What shows | Verdict |
|---|---|---|
| OpenSSL, or any under TLS 1.2 | An alert in the clear | The alert's name, such as `certificate_expired` |
| Go under TLS 1.3 | An encrypted record of an alert's size, in place of its Finished | The caller breaks it off on seeing the certificate |
| Node.js | Nothing: it closes after the server's answer, with only its hello sent | The same. The slicer sees this, so it works on old recordings |

Under TLS 1.3 the certificate and the alert's reason are encrypted. A probe on Go's `sendAlert` would give only `bad_certificate`, which says no more. Not built: a server that rejects its client's certificate under TLS 1.3. The client has sent its request by then, so the verdict says that the server hangs up with no reply.

**Unanswered connects** have a code of their own in summaries, so the verdict no longer calls them refused. Making their time `network` in place of `external` was considered and dropped: a network cause names the two ends' hosts, the far end has no hop, and so the verdict would lose the server's name.

**A broker that stops reading.** With RabbitMQ's memory alarm and four workers that publish with pika, a third of the time is now "waiting for 127.0.0.1:5672". The rest is the queue behind those workers, and is still "perhaps sleeping on a timer". Each polls its one socket five seconds at a time. The likely reason, not confirmed: they have read the broker's notice that it is blocked, so no call counts as out. The reason was another: see [the evidence of waits](../slicer/evidence-of-waits.md#a-hang-in-a-call).

**Lookups that time out.** A thread's sleep that ends with its TCP call unanswered was already noted, and requests that queue behind it get that peer. A lookup is now noted too, when it is sent again or given up. Noting it at the wake, as for TCP, would not do: a datagram has no arrival, so a reply and a time-out look alike until the thread's next step.
