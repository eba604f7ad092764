# Faults on separate machines, with planned moves

## The question

[Planned moves](planned-moves.md) and repairs in spare time gain on one machine. But there a stitcher has 6 streams under a quota, copies cost next to nothing, and nothing steals its cores.
600 hosts take 22 cores to simulate and 30 to stitch, so only separate machines can say:

1. With 40 streams on each stitcher and a network that takes two fifths of its CPU, do hosts still [stay late](linking-on-separate-machines.md#what-is-left) after a power cut, a return, or a machine's slowing down?
2. At what load do answers stay under 3 s old, and become final within 60 s of each fault?

The smallest cluster for that has 15 stitchers, six machines that simulate hosts, and one for etcd and the users.

Run 1 showed a repair that never ended, returning hosts that were held back, and linkers with two partitions each. None of those had shown on one machine.
So run 2 asks whether their mends hold there, and what the loss of a zone does.

At 52% run 2 came close and missed. Run 3 asks whether 21 stitchers are enough, for the sizing rule.

Run 3 missed by 0.2 s. The last runs ask what the final code does at the target's own loads, and whether 24 stitchers hold.
