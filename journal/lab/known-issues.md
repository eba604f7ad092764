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

## The scripts of the outside checks of 0.6.0

Those checks left about 150 scripts, on nine rigs of their own. A throw-away converter moved them here, so that none would change what it does or demands. It gave them the runner's namespaces and exit codes, made their imports explicit, and dropped what no script used. A comparison of syntax trees showed 131 of 138 bodies unchanged. The rest differ in a path, a lambda or their rig.

- **The rigs overlap.** `recorded`, `brokers`, `stitchers`, `operated`, `bridged`, `world`, `yard` and `cases` each start processes and ask a cluster in their own way, beside `script` and `cluster`. Merging them would change the scripts' timing and defaults, and each would have to show its bug again. That is left to do.
- **Few were run to their end after the move,** about one in eight. The others were only started. Some show their bug only in some runs: `busy_cluster_catches_up`, `delete_oldest_outlives_its_drain`, `mutex_is_called_a_file_lock` and `ruby_worker_leaves`.
- **Three need programs that `make live-deps` does not install:** Bull, librdkafka 2.5 or later, and Redis 8.8. They end with a code of their own, and are skipped.
- **Left out** are a second script for the same bug, and two tools for finding bugs: a random load with a checker of clients' records, and a search for inputs that crash.
- **The rejoin of late hosts voided five scripts,** which had checked that events were `late` or requests split. `clock_step_in_a_gap` and `old_clients_turn_unknown` still show a bug without that check, and `new_callee_turns_external` does in its form with a killed collector. Two about `--late` and long requests were dropped: their bugs now need a retired host, which they do not stage.
- **A script for the flame graph that changes at expiry was dropped.** It showed nothing in three runs, one of them with 0.6.0.
