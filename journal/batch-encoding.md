# How a batch is encoded

## The problem

Every event is decoded once by a stitcher, and its bytes cross the network and reach a disk twice.
At 20 M events per CPU-second a stitcher has 50 ns for an event, and the first decoder took 28 of
them. The target for size was 3 bytes an event on real recordings.

This is the first format. Its forms and columns live on in the second, which
[sets quiet events aside](quiet-events.md).

Figures are from `stitch-lab profile` on the shared 32-vCPU EPYC VM, whose speed moves by half
from one minute to the next. Each pair below was run alternately; the quiet runs are quoted.

## What was tried

| Design | Commit | Bytes/event | Decode ns/event |
|---|---|--:|--:|
| A column of varints for each field, zstd on each | 7aabeb2 | 2.42 | 28 |
| A dictionary of forms, columns grouped by thread, predicted positions; one branch-free loop | not kept | 1.34 | 17 |
| The same in four loops | 6940643 | 1.34 | 17 |

Those three are on the first simulated fleet, which was too easy to compress (see
[fleet-simulator](fleet-simulator.md)). The next are on the corrected one, on its lean shape, and on
a recording of nginx and the payments application at 8,000 requests/s.

| Design | Commit | Bytes/event | Decode ns/event |
|---|---|--:|--:|
| Four loops, as above | 6940643 | 1.72, 1.87, 1.76 | 16.0, 15.5, 17.0 |
| Forms carry their commonest object and value; only the other events take a second pass | | 1.65, 1.82, 1.78 | 11.1, 12.2, 14.8 |
| That, with Huffman coding alone for the thread column (kept) | ee086a2 | 1.71, 1.82, 1.77 | 10.2, 11.2, 14.4 |
| And for the form column | | 1.97, 2.16, 2.11 | 9.2, 10.7, 13.4 |
| And for objects, values and positions instead | | 1.72, 1.82, 1.77 | 10.0, 11.3, 14.5 |

Giving up matches in the form column saves 1 ns and costs 0.3 bytes, which two copies over a network
and onto disks pay back. On the sparse columns it changed nothing, and matches there protect
workloads whose sizes repeat.

## A wrong guess

The single loop took 30 cycles an event with no branch in it. We guessed that the host had turned
speculative store bypass off, so that each load waited for a slow store address, and split the loop
in four. Nothing changed, and a ten-line test then showed that store bypass is on. The loop was
simply 65 instructions long, on a core that is shared with a busy sibling. What helped was doing
less: most events are now a 24-byte copy.

The gain is smaller on real recordings, where half of all events touch a socket and so take the
second pass.

## The tick

Times are kept to 256 ns. Order within a tick is kept exactly, and the shortest thing that is
blamed, a lock hold of some microseconds, is still ten ticks. We did not measure other ticks.
