# Firewalls that rewrite sequence numbers

A connection's key is its two first sequence numbers, so it survives address translation. A firewall that shifts those numbers leaves the two ends with
different keys, and no call finds its callee. Positions count from the connection's start, and stay right.

Nothing is the same at both ends through both kinds of device, and neither end can see which kind it has. The key also picks the join's partition,
so two ends that disagree never meet.

| Option | |
|---|---|
| Always use addresses | Loses every Kubernetes Service |
| Use only the client's half of the numbers | Helps with SYN proxies alone, and 32 bits collide in a fleet |
| Send each hop and call to the partitions of both keys | Doubles the matching for everyone, and a root would need both partitions' word |
| Send a notice for each connection to the partition of its addresses, and broadcast the pairs whose keys differ | Needs no setting. It adds a round before matching and bytes for every connection, and pulls, residues and remainders would all need the alias. Not built |
| Have the cluster find such pairs and tell the collectors | Needs no setting and leaves the join alone. It does nothing for recordings. Not built, and the better next step |
| **The operator names the networks** | Taken. It costs others nothing |

A later connection can have the same addresses, so such links are `inferred`. The key's low 24 bits say so, which needed no change of format.

`rewritten_sequence_numbers` puts a forwarder that shifts both ends' numbers between two network namespaces. With the flag, 811 of 811 graphs are exact.
Without it none are joined, and `--input` names the two addresses and the flag. A live cluster only shows incomplete requests.

Kernel TLS is still tested on made-up events alone: the development kernel was built without it.
