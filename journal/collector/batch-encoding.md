# How a batch is encoded

## The problem

Every event is decoded once by a stitcher, and its bytes cross the network and reach a disk twice.
At 20 M events per CPU-second a stitcher has 50 ns for an event, and the first decoder took 28 of
them. The target for size was 3 bytes an event on real recordings.

This is the first format. Its forms and columns live on in the second, which
[sets quiet events aside](../slicer/quiet-events.md).

Figures are from `stitch-lab profile` on the shared 32-vCPU EPYC VM, whose speed moves by half
from one minute to the next. Each pair below was run alternately; the quiet runs are quoted.

## What was tried

| Design | Commit | Bytes/event | Decode ns/event |
|---|---|--:|--:|
| A column of varints for each field, zstd on each | 7aabeb2 | 2.42 | 28 |
| A dictionary of forms, columns grouped by thread, predicted positions; one branch-free loop | not kept | 1.34 | 17 |
| The same in four loops | 6940643 | 1.34 | 17 |

Those three are on the first simulated fleet, which was too easy to compress (see
[fleet-simulator](../lab/fleet-simulator.md)). The next are on the corrected one, on its lean shape, and on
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

## Companions

Frames had made a read four events: its entry, its exit, a frame and a note. All have one time, thread and socket, yet each took a row in five columns, and the frame's position was coded anew. They were 28% of nginx's events.

We could expand such a row into events in the decoder, which leaves the slicer as it was, or hand the row to the slicer whole. On paper the first saves 23 instructions an event and slows old batches by 10, and the second saves 42. We built the second.
We had expected a tenth fewer bytes.

| First host of | Bytes an event, version 3 | Version 4 | Decode ns of all hosts, version 3 | Version 4 |
|---|--:|--:|--:|--:|
| nginx, postgres, redis and haproxy | 1.59 to 2.17 | 1.26 to 1.35 | 15.9 to 27.1 | 12.4 to 23.2 |
| grpc | 2.71 | 2.60 | 21.6 | 19.5 |
| grpc, with handles as objects | | 2.08 | | The same within the noise |

Both versions were read by one program, side by side on a busy machine. Over all its hosts nginx went from 2.31 to 1.55 bytes, and from 21.3 to 14.1 ns.

A goroutine's handle stood in the column of positions, as a difference from the last one: 3 to 5 bytes of noise. Handles recur as sockets do, so a task's step now has its object and position swapped.

A third of what is left is the time of each row. A read's size still repeats its arrival's; predicting it would save about 0.05 bytes for 4 instructions a transfer, and was not built.
