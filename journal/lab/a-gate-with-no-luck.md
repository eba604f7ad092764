# A gate with no luck

## The problem

`make test` took up to 40 minutes on 32 cores, and two of five runs before a release failed for no change in the code. Both failures were in tests that judge the timing of live servers.
Such tests also had to run alone, so the gate was a row of phases, each of which left most cores idle. And 34 of the 35 scripts of open bugs passed whether or not the bug showed.

## What was measured

On 0.5.0, with other work holding the machine at a load of 70 to 100:

| Part | CPU |
|---|--:|
| A build with a cold cache. Tests are 64% of it | 67 min |
| Unit tests, of which the simulation is 7.5 min | 12 min |
| clang-tidy 19, on three files | 9 to 22 s a file with its profiler on, or some 150 min in all |
| Starting one collector, nearly all in the kernel's verifier | 4 to 5 s |

All end-to-end files passed in that run, eight at a time. So chance failures are rare, and looping the tests would not have found them. We sorted them by reading instead.

## Options

| Option | Result |
|---|---|
| Give the timing tests a quiet machine, as before | They need priority and solitude, and a shared VM can still starve them |
| Widen their limits | Rejected: it hides real losses |
| Drop the live runs from the gate | Rejected: nothing would show that today's collector and slicer still work together on real servers |
| **Grade a recording by the old limits, and keep a live run for what holds at any speed** | Chosen. It adds 14 MB of recordings |
| Compile tests at `-O1` or `-O0` | `-O1` saved 0 to 6%, and `-O0` 17 to 48%. Parsing is half of the time. Not taken, since the simulation's inline code would run slowly |
| **clang-tidy 22, which skips system headers** | 2.4 and 5.0 s for two of those files. Five checks that are new in it are off. None of the old ones is |
| **Hand out single tests, and keep together only those that share a costly fixture** | The end-to-end tests, without guests, took 6 min 44 s on eight workers at a load of 70 |

## What moved where

| Test | In the gate | In `make live`, with the same limits |
|---|---|---|
| 21 scenarios of the suite | A recording, by the old limits and with the verdict. Live: no promise is broken, and over 100 graphs are exact | The live run |
| The share of calls that tasks prove | A recording. Live: some are proven | The live run |
| One-way messages; the bystander; stops and a slow resolver | A recording | The live run |
| The everyday questions; functions and locks on the page | A recording, replayed into a cluster. Live: the counters equal the servers' logs | Real collectors into a cluster |
| Hosts whose clocks are 5 s off | Live: no promise is broken, and over 100 graphs are exact | The share of exact graphs, and the verdict |
| The demonstration | Its shipped recording | The two live runs |

Prometheus's counters could not be tested from a recording, since they count only what ended after the stitcher started.

Two other sources of chance went. `free_port` asked the kernel for a port and gave it back, so another test could be given the same one; each process now has a reserved run of ports.
And an expected failure must now fail. A script whose bug depends on scheduling has five tries to show it.
