# Tests that fail by chance

One end-to-end test in 200 failed once in CI, for no change in the code. A single green run had hidden it, so
each file in `tests/` was then run in a loop on the newest commit, on two cores and on thirty, while the 32-vCPU
VM stood at a load of 20 to 160. Every failure was traced to its cause.

| Test | Failed | Cause | Change |
|---|---|---|---|
| The live demonstration | 4 of 38 | Other work took the CPUs. The calm part's p99 was 14 to 179 ms, mostly run queue, so stitch saw no rise or rightly named the run queue | Every traced run raises its priority, as the suite's did. The calm p99 fell to 2 to 4 ms |
| A skewed-clock scenario | 1 of 14 | A process of another test held one of the same two cores for 240 ms, and stitch named it | None. Tests that judge a verdict cannot share their cores with each other |
| The stored data folder | 4 of 4 | It asked for port 7400 again, which another cluster had | The test lets `up` choose |
| The log fuzzer, run for longer | After 436,000 inputs | libFuzzer learned a checksum from a comparison and forged a sound record | The target knows a forgery. At CI's 4,000 inputs, 0 of 300 seeds had failed |

Two wrong guesses about the demonstration. We first blamed its synced journal, but the slow requests' blame said run
queue. We then thought that one stall in the baseline blinds the noise test, but with a stall of 20 to 80 ms planted
there the lock was still named each time.

## Short runs and percentages

The quick accuracy test had become a binomial test alone. That is stricter than a flat 99% for blocking servers, and
looser for the rest: of 1,594 requests it let a proxy miss 35 where 99% allows 15. Both bounds now apply.

That made one scenario likely to fail. Spliced requests are swapped in pairs, 16 in 28 runs of 410, so a third pair
would break 99% in about one run of 300. The run is now four times as long, with the same bound, which by
Poisson's law leaves about one in 30,000.

## Checks that had lost their teeth

- The ingest plane's storms spared a cluster its disk fault if it had not repaired itself in 10 s, so one that never
  did would have passed. That happened in 4 of 923 faults. No repair in 20 s is now a failure; 1,000 seeds pass.
- The late host's memory test allowed 50%. The sums are equal for every lag from 10 s on, so it allows 10%. Against
  no lag at all they are 51 KB to 12; only real processes can show the target for the whole stitcher.
- The grader took `wait` for `lock` on row locks, monitors and the interpreter lock. Two unused seeds gave `lock` every
  time, so it now asks for that.

## What a seed does not fix

A simulation repeats exactly, but any change to the product deals its dice anew. Playing the scripted scenarios with
40 other seeds (`STITCH_SEED`) showed a collector that was left knowing only drained stitchers in 2 of them. The
fuzzers do not repeat even with `-seed`, unless addresses are not randomised. They get long runs outside CI instead.

## Test files side by side

To keep the gate short, 0.2.0 ran four test files at once. `server_speaks_first` then failed once in two runs, with 98.7% of graphs exact: MariaDB took 25 to 58 ms to get to a client's goodbye, and past 10 ms a message with
no reply counts as a hop. The scenarios already divide all cores among themselves, so we had probably starved them. Eight seeds on their own were all exact. That file now runs alone, as it did before.
The weakness is real on a starved host, and stands in the manual's limits. A framer for MySQL's protocol would remove it.

## A machine that is far too busy

| Test | Failed | Cause | Change |
|---|---|---|---|
| The page follows a lock to the other host | 5 of 6, at a load of 40 on 20 cores | Compilers took the traced server's CPU, and the page rightly said so | Its fixture raises its priority, as other traced runs do. 3 of 3 passed |
| A recorder that is killed | 1 of 4, at a load of 50 | Probably its program of 15 s had ended before the recorder was attached | The program runs until it is killed |
| Pipelined PostgreSQL | Once, at a load of 40 | 18 of 21 requests had frames. Not found | None |
| An upgrade in place beside a frozen collector | Once, at a load of 60: "Text file busy" | A reader of `/proc` keeps a process's old memory, and so its program, past the exec. With no collector at all, one such reader made 25 of 60 tries fail, and none failed without it | The write is tried for 2 s. A frozen collector that kept the file would still fail it |
