# A download that was read after its server's close was too quick

**Found by** the outside check of [the fix before](quick-download-is-slow.md), which had turned the error round: downloads of 70 ms were listed with under half of that.

**Cause.** `tcp_probe` runs only on established connections. After a close only the sweep, every 100 ms, saw that the bytes had left, and by then the socket's memory had another user.

**Fix.** The acknowledgement of a closed socket's last byte changes its state, and a program on `inet_sock_set_state` reads the time of the last send there. A reset ends the reply when it comes.

**Cost.** That program runs at each change of state of every TCP socket of the machine, about five times for each. It mostly reads one word. It is always attached, since the first download after a calm would miss it.

**Tests.** `test_their_time_is_known_though_the_socket_is_gone_at_once`, `graphs/slow_download`, `graphs/quick_download`.
