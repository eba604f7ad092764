# The linking join on separate machines

## The question

On one machine, "70% busy" is a CPU quota over a tenth of the load. A quota ignores priorities and stops a process for whole periods, loopback costs next to nothing, and one linker carries 54 hosts.
600 hosts need about 11 cores to simulate and 30 to stitch, which one machine of 32 does not have. So only separate machines can say:

1. Do answers stay under 2 s old, and 3 s in faults, on two-core stitchers that 600 hosts keep 70% busy? If not, at what load do they?
2. Does a cluster that is 55% busy survive the loss of one zone of three?
3. If both hold, do several linkers carry 5,000 hosts?

The smallest cluster for the first is about 14 stitchers, six machines that simulate hosts, and one for etcd and the users.
