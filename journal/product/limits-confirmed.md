# Which known bugs have no fix

**The problem.** A known issue may move to [the limits](../../docs/limits.md) only if no fix is possible within the project's requirements and design, and someone who did not write the code agrees. This is that judgement for 0.6.0. It was made by a model, from the authors' arguments, the tests and Linux's sources. Nothing was run.

**The test of an argument.** Name two histories that need different answers and give stitch the same input. Then ask two more things. Could another fact be recorded that tells them apart? Does the answer still make the claim? Every refusal below failed on one of those two, and not on the pair.

Rows are numbered as in the studies of 0.5.0: R for wrong requests, V for wrong verdicts.

## Confirmed

| Limit | Why no fix is possible |
|---|---|
| A dead host keeps windows provisional, though another has its name | A lost machine and one that is cut off are equally silent. Promise 3 chooses the wait. The known test and `AMachineThatLostPowerIsWaitedFor...` have the same steps, and demand opposites |
| Some losses have no number | All that knew the number is destroyed. After a mere kill, a pinned BPF map could count what was in the ring, but not what happened until the restart. The loss would still have no number |
| Two lost disks, or a lone stitcher's one | There are two copies, and the requirements allow one failure |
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

These have a fix, but the design rules it out or the requirements do not cover the fault.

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
| While two stitchers are down, `show` cannot find a provisional request that was just listed | The test had no case of one death, which is the fault that the requirements cover. The death of the stitcher that is asked is still untested | `ListedRequests.CanBeShownThoughAnyOtherStitcherHasJustDied` |
| R34: a host's first race on a pipe cannot be flagged in time | That no `complete` request rests on it was tested only where the worker replies | `Completeness.NorOnThatOrderWhereWorkersHandTheirResultsBack` |

## A second judgement

Another model, which wrote none of the code, judged what was argued after 98c48d61, by the same test. It checked claims about Linux against its sources, and ran none of these cases.

### Confirmed

| Limit | Why no fix is possible |
|---|---|
| Two new stitchers go by the slower clock | The kernel's word on NTP now decides where it can. If it has set both or neither, and no third machine is heard, "one is slow" and "the other is fast" are the same input. `status` says that they disagree |
| A loop closes a call in mid-reply, and its request succeeds | A limit that is set after the head, and a sleep, make the same polls. The call has no status |
| V10: a call that is never awaited is still out when the client leaves | Only for a loop whose tasks are not read, at an endpoint that never went on without that call. What it awaits is then only in its memory. The verdict still blames the call, but the request did make it and it did stall. Hedging would weaken every hang behind a proxy |
| A probed process waits to open a rewritten file, and so do all while the collector is frozen | It would crash otherwise. fanotify has no filter by process, and a frozen cgroup can answer for nobody. Nothing shows that 0.5 s is the least, so that figure stays an open bug |
| A silent host calls from a new address, in a network that no traced host uses | As before: it has the looks of any client |
| Every reader sees everything | As the design's choice. Rights by tier could be built, but the requirements ask for none and no page promises them |

### Refused

| Claim | What can be done |
|---|---|
| Without `perf_event_open`, the heap passes `--memory` | A cgroup's limit is exact, and the chart sets one. The systemd unit does not, though Debian and Ubuntu forbid it the counter. With its cgroup delegated, a stitcher could set that limit itself. Only the case with neither is a limit. The fifth promise's "some megabytes" is untrue of the 70 that were measured |
| A paused virtual machine has no clock that counts the pause | Under KVM, `ptp_kvm` reads the host's wall clock by a hypercall, and the host flags a stop in `PVCLOCK_GUEST_STOPPED`. The RTC is a third source. None was tried, and the answer still says `outside` |
| R2: a far TLS client's goodbye, FIN and reset | `tcp_send_active_reset`, for a close with unread data, sets the ACK flag. `tcp_v4_send_reset`, for data to a socket that is gone, does not. No tracepoint has that packet, but a kprobe or a cgroup's program would. The request still counts as failed |
| A silent host calls from any network where it had no containers | That is wider than what was confirmed. A first container in a network of other hosts' containers can be `unknown`. A container that called before its collector began has an address, which that collector reads and does not tell |
| R17, R35: the remaining wrong `likely` graphs | Their author does not claim that none can be marked |
| V3: small shares on an overloaded machine are true | Perhaps, but the figures are stitch's own. The grader could read the kernel's `schedstat`, or the runs be repeated on a calm machine |
| R22, R23: statuses inside TLS before a process has probes | `fentry` is untried on a kernel that allows it. Answers count those statuses as unseen, so the rows stay among the other open bugs, like R39's stalled stream |

### Put back in the README

The list was split at 6e755108, and a mark on a wrong answer closes nothing: the other open bugs are still open. These had no mark, or were in no list.

| Bug | Where it was |
|---|---|
| The silent host's cases above, and a second collector on the callee's machine | In the limits, or only in [the journal](../join/outside-needs-a-fact.md#left) |
| A silent front that tells no address adds provisional requests | Only in that journal. It was [a regression](../lab/changed-tests-of-0.6.0.md#a-third-reading), and 98e37f9a undid it |
| A late callee counts as a request once 16,000 other connections have lacked theirs | Among the sizes. The memory needs a bound, but such a hop could be `unknown`. Since a3e32a40 it is, except behind NAT |
| An asyncio task gives its call to the next request | Among the other bugs. "Not `complete`" is no doubt |
| A pause behind HTTP/2 gets too small a share | The same. Its requests are marked, but a share is a verdict's |
| Jobs that get another's call, or end early, with no doubt | In no list of bugs |
| A process with the byte 0xcc at a probe's offset can be damaged | Only in [the journal](../collector/rewritten-files.md#only-probed-processes-wait). It came with 59c10737. Since 5fdbec7c all wait in that case, so the row is gone again |

### The promises, against 0.5.0's

Two had left the page, and are back: that results do not depend on the number of stitchers, and that answers name a host whose events came after it was given up. The rest is as strong, or is the design's split of stored from final.

## A third judgement

A third model, which wrote none of the code, judged what was argued after 42c2e827, by the same test. It read the code and Linux's sources, and ran none of these cases.

### Confirmed

| Limit | Why no fix is possible |
|---|---|
| With neither `perf_event_open` nor a cgroup's limit, the heap can pass `--memory` | This is the case that the second judgement left. The packaged service now sets such a limit, if it has cgroup v2 and its folder is no tmpfs. The fifth promise gives the 70 MB, and admits that a cgroup may not count 25 MB of shared pages |

### Refused

Each has a fact that was not tried, or an answer that still makes the claim. They stay in the README.

| Claim | What can be done |
|---|---|
| A silent host takes a new address in a traced network with no containers | The pair holds, but the answer still says `outside`. Doubting all strangers there is costly, yet networks of containers pay that very price. And on the callee's own link, a new address on an old interface has a MAC address that its collector could have told |
| A client from before a collector began, which no address ties to it | The join could keep whether it called during each neighbour's watch. Its author agrees |
| A paused virtual machine reboots before a stitcher has answered it | The unit hides the RTC's device, but anyone may read its `since_epoch` in sysfs. Whole seconds show any pause of two. Firecracker has no RTC on x86, but its guests can have `ptp_kvm`. Only a machine with neither would be a limit |
| A late callee behind NAT, whose call was crowded out | Its author names a fact that would narrow it: whether its client had hung up before the read |
| Two requests give a pool like tasks within 1 ms | The pair holds. But a rival is in sight, and the design keeps `likely` for graphs with none. That a doubt would cost 16 to 37% of the right graphs makes it a trade-off, and not impossible |
| A Node.js request that makes no call gets the next one's | Node's async context tells them apart, and is not read |
