# What is copied of an HTTP/1 request

The framer needs all of a head and none of a body. Its orders reach the kernel only after the transfer that showed the need of them, so the kernel must tell the two apart.

## Copying everything failed

The first design needed no change in BPF. Requests got `COPY_MOST`, except while more than 64 KiB of a body was to come. It was right, and too dear. `ab -k -c16` posted to Node.js for 4 s, twice for each build, on three CPUs of a busy machine:

| The collector's CPU for each request | 30 KB | 1 MB |
|---|--:|--:|
| 0.6.0 | 15, 22 µs | 94, 97 µs |
| Copy everything | 83, 97 µs | 410, 433 µs |
| 0.6.0, beside the next | 10, 10 µs | 65, 93 µs |
| Follow the head | 10, 14 µs | 72, 78 µs |

The exception for long bodies hardly helped, probably because an upload is over before its order comes. It also lost events at 30 KB.

## The kernel follows the head

Under `COPY_REQUEST`, a transfer that begins with a capital letter and has ` /` in its first nine bytes begins a head. The kernel copies it in parts of 2 KiB until one has a blank line. If the transfer ends first, a map remembers that for the socket, since nginx reads 1 KiB and then the rest.

Transfers under 1,000 bytes keep the short path, and touch no map. So a head that ends in one leaves its entry behind, and the next long transfer is copied up to its first blank line or 64 KiB. That costs time and nothing else. A head whose first part is under 1,000 bytes, or whose target is a whole URL, is cut as before, once on its connection.

At 1 MB, which was 1 to 1.7 GB/s, 0.6.0 lost events in 3 of 10 runs, and 2,826 in all. This design did in 5 of 8, and 2,153 in all. A long read now takes 3 KiB of the ring where it took 2. In six more pairs of runs at that size, the collector took a median of 47 µs for each request before, and 54 µs after.
