# With etcd 3.6, a survivor would go unseen; and a change of TLS said nothing

**Found by** reading etcd's source for our assumptions about it, and by a known issue.

**How it showed.** A member that has had no majority since its start answers only on its peers' port. We asked there by gRPC, which etcd 3.6 no longer serves on that port. So `--bootstrap-if-new` would have founded
a second cluster beside it. This was not run with 3.6: the image has 3.4. Separately, members that began without certificates and were given them waited for ever, with no message.

**Fix.** Ask that port for `GET /members`, which every version serves. The same list shows whether a member's disk has it call its peers without TLS. If that holds for so many that no majority can form, four times in a row,
it ends and says what to do. Once would not do: while etcd replays its log, it lists the members of long ago.

**Not done.** Changing the addresses for the operator. Only a majority can, and none can form.

**Tests.** `test_a_survivor_is_seen_though_its_peers_port_speaks_no_grpc`, where a file server stands in for the survivor, and `clusters/etcd_restarts_with_certificates`.
