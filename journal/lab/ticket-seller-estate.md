# A second estate for first tries

The shop's two rounds had been studied, so they no longer tested an unseen workload. The ticket
seller in `lab/firsts/tickets` was written without reading how stitch works. Its incidents were
chosen by kind, matched to public reports, and tuned only by the clients' own log, untraced.
`why` was asked about calm traffic alone. The truths are model-labelled.

## Choices

- Each database has a loop device on tmpfs, so that limiting one host's disk slows no other host.
- A journal on those disks and `sync_relay_log=1` put a calm booking at 44 to 53 ms, traced on a
  busy machine. That would have hidden most incidents. Without them it takes about 25 ms, untraced.
- The build's stamp is a hash of the sources. With times of change, a copy on a machine without
  the compilers could have been deleted and then not rebuilt.

## What rehearsal changed

The clients' calm p99 is about 30 ms, and an incident must raise it by half. These did not at first.

| Incident | p99 at first | Change | p99 then |
|---|---|---|---|
| `crawler` | 47 ms | 220 shows a page, from 60 | 281 ms |
| `purge-lag` | 42 ms | Four reads of the outbox a request, from one | 165 ms |
| `goroutine-dumps` | 46 ms | 60,000 goroutines, from 15,000 | 110 ms |
| `ban-list` | 35 ms | Patterns with twelve branches, and twice the tags | 106 ms |

The guess that the number of bans decides their cost was wrong: simple patterns cost almost nothing,
and 400 with twelve branches in each batch gave a p99 of a second. It now sends 110.
`maxconn-queue` has the least margin, at 75 ms against 31.
