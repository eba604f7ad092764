# A refused connection named no peer

A guest's test of failed connects failed in 2 of 8 runs on a crowded machine: the refused socket had the address `0.0.0.0:0`.

We first suspected a definition from after the failure, when the kernel has forgotten the port. The catalog already ignores those. A socket can also be defined too early: a thread that is preempted as `connect` begins has its entry reported then, before there is any address.
A definition is sent once a second, so the refusal brought no new one. Dialling now makes the socket due another.

The test uses the socket before it connects, which fails without the fix and needs no preemption.
