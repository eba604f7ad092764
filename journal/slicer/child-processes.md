# A wait goes on into child processes

## The problem

Gitea runs `git push` for each edit, which runs `git-receive-pack`, a shell, a hook and `sleep`. When the hook began to sleep for 1.5 s, the verdict was "waiting for another process, namely git". In five runs it misled three times and was silent once: edits take over a second anyway, all of it `ipc`, so nothing rose from nothing.

A thread's children get jobs of its request, and are on its path. A goroutine's do not, since the fork is its carrier's. Nor do those of a worker that others are queued behind.

## Options

| Option | Result |
|---|---|
| Follow the holder's wait deeper | Not built. It stops after three waits, and a hook is five or more processes down. Whoever closes the pipe last is often a process that was born a moment ago, so 77% of one edit was behind a `git` that did not exist yet |
| Give a goroutine's children jobs | Not built. Their calls would join the graph, which is a change to linking, and queues would still not be followed |
| The chain of wakers that trails use | Not built. It ends at the first input, and Gitea's later hooks call its own API, so the sleep before them would be lost |
| **Replace each sleep by what its waker did in just that stretch, as long as the waker was started for the request** | The sleep has 100% of the rise |

Everyone on the way down is asleep for the whole stretch, so the walk cannot go round in circles, and a wrong turn costs only that one sleep. A sleep that no child ended, as in a hang or when the parent kills the child, goes to the latest child that lives. The children's time is the request's own, so a hook's sleep is a culprit of its own.

A process that was there before the request, such as a log shipper, is still a holder.

## What each change gains

| Change | `verdicts/slow_hook` says |
|---|---|
| None | "waiting for another process, namely cat" from Go, and "forge threads sleeping" from Python |
| A child that has ended is listed with no pid | "forge threads named sleep" from Python. Each request has a process of its own, so before, a summary dropped the name along with the pid |
| The walk | The same from Go |

On a recording of Gitea, `slow_hook` went from vague to "gitea threads named sleep on gitea-1 sleeping (in clock_nanosleep), mostly for POST .../contents/notes/*".

Keeping the name in the summary's fold came first. It changed the final answers of stored data, which are folded anew when read.

## Left open

- The verdict names the process that sleeps, and not the script that ran it.
- A goroutine that reads its child's pipe through the poller parks with no waker, and that stays a `wait`.
- A Go child's monitor thread naps every 10 ms, and may be the one that wakes its fellows or its parent. At first that made 7% of a calm edit a `sleep`. Naps of under 20 ms by any but a process's first thread are now a `wait`. Going on from such a thread to the one that ended the process was built, and changed nothing.
