# Two additions that need no new version

| Addition | What 0.4.0 does |
|---|---|
| Framing 9, MySQL, in batches | It takes any unknown framing for an ordered one, which is right. On the corpus's `mysql_clients` it lists the same 8 requests, with the same sum of latencies |
| The outcome "given up" in hops | By reading, its decoder throws on it, and so misreads nothing. It never meets one, since it refuses the data folders and the state in etcd of 0.5.0 |

A new version of batches would only make 0.4.0 refuse recordings that it reads rightly.
