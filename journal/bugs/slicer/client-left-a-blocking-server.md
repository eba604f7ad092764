# A request had failed though its client had left first

**Found by** the outside check of clients' records. A client timed out, and 250 ms later a blocking server closed with no reply.

**Cause.** A FIN was an event only behind unread bytes, and such a server neither polls nor reads again.

**Fix.** It is one too if the server has sent nothing since its client's last bytes, which came ten jiffies or more before. A client that only half-closes does so at once.

**Cost.** One event for a client that gives up. Before Linux 6.3 there is none.

**Test.** `test_a_client_that_tires_of_waiting_is_seen_to_leave`.
