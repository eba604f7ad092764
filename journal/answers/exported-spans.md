# Spans that join the application's trace, and do not wait for a dead host

## The tree

Spans had the application's trace id but no parent, so its trace had two roots. They were sent for traces that it had not sampled, and all were of kind server, which gives a service graph nothing to pair.
Now the root's parent is the span in its `traceparent`, and each call is a client span between two server spans.

| Option | Why not, or why |
|---|---|
| Hang each hop under the span in its own header | An application that only passes the header on would get a flat list |
| **Hang only the root there** | Our own tree stays whole, whatever the application records |
| Send an unsampled request into its trace | Its parent never arrives |
| **Leave it out, or with `--unsampled` give it a trace of its own** | Slow requests that head sampling missed can still be had |

## A dead host

One dead host holds the seal for the silence limit of 15 minutes, and so held every export. A span cannot be taken back, so final stays the default.

| For `--provisional` | Why not, or why |
|---|---|
| Send each request early, and again when final | Receivers need not replace a span, and may show both |
| Send only the join's whole pieces | They leave out requests that span windows, which are the slow ones |
| Read each window once when new, and once when final | A host that is a second late would wait for the dead one |
| **Send a request once nothing that is missing can add to it, and read a window again when its digest changes** | Chosen |

Waiting for `complete` would not do: a doubt such as `unsplit` never passes, and on a recording with Tomcat 2,246 of 2,646 requests had it. Only a missing caller, callee or end makes a request wait.
The exporter remembers what it has sent by the id's hash, since the window may move. It does so only once the list has been delivered, or a list that broke off would lose requests.

In `readers/export_beside_a_late_host`, all of one host's requests arrive while another is stopped, and none of 222 arrives twice.
Its first version timed out, because that service had had no final request before the stop. The join holds such roots back if their client has a traced host's address, so they wait in any export.
The cost of reading windows twice was not measured.
