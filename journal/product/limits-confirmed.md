# Which known bugs have no fix

**The problem.** A known issue may move to [the limits](../../docs/limits.md) only if no fix is possible within the brief and the design, and someone who did not write the code agrees. This is that judgement for 0.6.0. It was made by a model, from the authors' arguments, the tests and Linux's sources. Nothing was run.

**The test of an argument.** Name two histories that need different answers and give stitch the same input. Then ask two more things. Could another fact be recorded that tells them apart? Does the answer still make the claim? Every refusal below failed on one of those two, and not on the pair.

Rows are numbered as in the studies of 0.5.0: R for wrong requests, V for wrong verdicts.

## Confirmed

| Limit | Why no fix is possible |
|---|---|
| A dead host keeps windows provisional, though another has its name | A lost machine and one that is cut off are equally silent. Promise 3 chooses the wait. The known test and `AMachineThatLostPowerIsWaitedFor...` have the same steps, and demand opposites |
| Some losses have no number | All that knew the number is destroyed. After a mere kill, a pinned BPF map could count what was in the ring, but not what happened until the restart. The loss would still have no number |
| Two lost disks, or a lone stitcher's one | There are two copies, and the brief allows one failure |
| A restore from whole disks that no spool outlives | Every byte that is left equals that after a plain stop. Short-lived certificates would not keep revoked hosts out, since the restored cluster would renew them |
| A clone with its original's firmware id, while that is cut off | It sends what a reboot sends. A perfect clone copies any other serial number too |
| Holders of the shared certificate take each other's names; one host holds up final results | They have one credential, and a name must be reusable at once. The wait is promise 3 |
| `otlp` repeats a span after a restart, and corrects none | OTLP has no transaction and no retraction. The choice is between a repeat and a loss |
| A probed process sees breakpoints in a private mapping | Checked in 6.1 and 6.12: `valid_vma` asks for `VM_MAYEXEC`, `uprobe_mmap` runs inside `mmap`, and both filters that user space can make compare only the `mm`. `uprobe_perf_func` needs the same filter to run the handler |
| R19: a periodic job in mid-request is that request's work | It has the events of a rare miss of a cache. A stack would give a function's name, but not its purpose. The request does wait for the call, so its blame is right. `proven` must be defined as "its own thread or task made the call before replying" wherever the manual defines it |
| R24: under `--kernel-only`, a slow TLS hello is listed | Until the next flight it is a plain first request, and that flight may never come. Confirmed only with the mark `guessed_bounds` |
| R33: with no frames, a loop's reply ends at a long pause | A whole reply and half of one look alike when the hop must be filed. It is never `complete` |
| R37: a late retry is listed twice | Two requests did arrive, and the first was never read. Merging by size and address would hide real failures |
| R37: calls over 0.5 s after a reply belong to no request | No wait is long enough, and `complete` covers only calls before the reply |
| R37: an error just after the client left | A cancelled handler may return any code. Confirmed only with the status left unknown |
| R17, R35: look-alike requests that one poll reads, in a loop with no readable tasks | A swap has the events of no swap. The README's rows say more than this, and stay |
| A load generator that serves is `internal`; a client at a late host's address is `unknown` | The first has the events of a busy background job. Only unsent events settle the second. Both are counted apart |
| V28: earlier readers of a pthread read-write lock | They make no system call, and the lock holds only their number. A probe on every lock call would cost every process. The verdict must say "at least in part" |
| V8: a pool of one, in a runtime that tells nothing | It has a lock's events. It must be told as a `wait` |
| V10: a call on a loop that always has a nearer timer | A poll shows only the nearest deadline. The verdict must name both readings |
| V30: waits in user space are `cpu` | The thread is running |
| V26: the end of a load test is `stopped` | A cut in front of the first traced host leaves the same events. The verdict names both readings |
| V11: a new callee that only failing requests await | A tracker of errors and a failing dependency give the same events. The verdict names both, though `failures.tier` has only the first |
| With `--name-routes`, a first `/alice/cart` leaves the host | It equals a first `/kestrel/quote`, whose name the flag promises. Waiting for repeats would still let a busy user's name out |
| With `--name-statements`, an alias or unquoted value leaves the host | By SQL's grammar it is a name, and the schema is not on the wire |

## Confirmed as the design's choice

These have a fix, but the design rules it out or the brief does not cover the fault.

| Limit | The fix, and what rules it out |
|---|---|
| Programs of 0.1.0 and 0.2.0 do not work with today's | A stitcher could take an old collector that holds its certificate. The design has no rolling upgrades, and no event is lost |
| A dead host's last 0.65 s are `late` | Ending its slicer would put them in the windows, and lose the open requests of a host that returns. The design parks it |
| etcd loses writes while half of the stitchers run, and then only the others do | Demanding a majority, which would stop two zones from outliving one. It takes several faults at once |
| A verdict for a `--range` loses detail with its graphs, and can change at an upgrade | Storing every possible range, which has no bound. The design stores incidents |
| An empty spool replaces a provably dead collector of its name | Waiting for `retire`. If the old spool turns up, its events reach a supplement |

## Refused

| Claim | What can be done |
|---|---|
| R20: two first requests with a handshake's sizes, under `--kernel-only` | Nothing tells them from a handshake, but booking them as `set_up` claims that they are one. They can be listed as `unknown` |
| R38: a request of two bytes with the end of a TLS 1.3 handshake | It cannot be decided at the read, as its test asks. But a client that has said goodbye sends no further record, so later events decide nearly every case |
| V13: all of a caller's requests fail with its last callee | The evidence is lacking, but the verdict names the callee alone. It can name both |
| Two new stitchers go by the slower clock | The test's input is undecidable. But the kernel says whether NTP has set its clock, which settles the usual case |
| A callee whose clock is seconds ahead | It cannot be joined before its caller's window is final. But it counts as a second request, and could be `unclaimed`. Steps of over 60 s are only not built |
| A late host's never-used address counts as `outside` | Inside a network that traced hosts have used, as for a new pod, it can be `unknown`. Only addresses elsewhere are a limit |
| After a probed file is rewritten, whoever opens it waits | A probed process must wait, or it can crash. But the filter is by `mm`, so others need not, and nothing shows that 0.5 s for each process is the least |
| Earlier holders of a shared lock on a file | `flock` and `fcntl` are system calls. With "at least in part" the answer is only vague |
| Only hosts can be revoked singly | A list of revoked serial numbers |

## Confirmed once a test was added

| Claim | What was lacking | Test |
|---|---|---|
| While two stitchers are down, `show` cannot find a provisional request that was just listed | The test had no case of one death, which is the brief's fault. The death of the stitcher that is asked is still untested | `ListedRequests.CanBeShownThoughAnyOtherStitcherHasJustDied` |
| R34: a host's first race on a pipe cannot be flagged in time | That no `complete` request rests on it was tested only where the worker replies | `Completeness.NorOnThatOrderWhereWorkersHandTheirResultsBack` |
