# A process went untraced for over a second when its first collector stopped

**Found by** the outside check of real clients: with two overlapping collectors, 60 of 200 requests were traced by neither.

**Cause.** The second looked for a free claim twice a second, and the kernel side then kept the process as an outsider until the next epoch.

**Fix.** It looks at each poll, and the kernel side never keeps a ceded process as an outsider. A gap of one poll remains, in which a busy server made 7 to 24 requests.
At first it was not counted. Now the kernel side counts a ceded process's calls, and those since the last look but one that found the claim are reported as lost. A stopping collector lets go of its claims first.

To close the gap, the second would have to trace all along and hold its whole stream back. A reason of its own for the loss would change five stored formats, so it counts as `table_full`, and the log names the process.

**Cost.** Up to 16 system calls a poll, while any process is left to another collector.

**Test.** `collectors/handover_gap`, `test_a_process_that_enters_a_second_scope_is_traced_once`. The test of missed switches in that file failed once under load. It slept for fixed times and could fill a ring, and now does neither.
