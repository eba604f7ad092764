# Tests of bugs that are still open

## Why

Outside checks found more bugs than there was time to mend. Each has a line in the README and a test that is expected to fail, so that the list can be checked, and so that a mend has its test ready.

## Choices

- **Scripts, not test functions.** They trace real servers on fixed ports, so each needs network and PID namespaces of its own. One pytest file runs them all, side by side.
- **A script says "broken" with exit code 3.** Python ends with 1 on any error, so with that code a missing package would have passed for the bug.
- **A script that shows nothing is a skip in `make test`, and an error in `make known`.** On a busy machine a client's calm p99 was once twice that of the incident. That must not fail the gate, nor count as the bug.
- **Few marks are strict.** Only five scripts depend on no timing. Of the others, several hid their bug in some runs. With strict marks they would fail the gate by chance.
- **Mended ones that trace stay out of the gate,** for the same reason. A mend should bring a test on made-up events too.
- **Two recordings were cut from 20 MB to 0.75 MB,** with `stitch-lab distort` and by dropping their ends. They still show wrong graphs. They are too short for `why`, so the pause's share has no test.

The 76 quick scripts took 198 s, eight at a time on eight busy cores.

## What went wrong

- `wrong_proven` first passed with "0 of 0 proven links are wrong": beside other scripts, its server got no link proven at all. It now needs some.
- A cut of the pool's recording that began in mid-burst showed no bug. One that begins before the burst does.
- Scripts for a small pool that is called a lock, and for false previews in a new cluster, showed nothing, and were dropped.
