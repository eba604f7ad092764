# The seam between two releases

| Option | Why not, or why |
|---|---|
| The old slicer checkpoints at the seal when it stops | The two released ones do not, and a killed one cannot |
| Keep every release's slicer, to replay up to the seal | Thousands of lines for each release, for ten seconds of use |
| Store each window's records before it is sealed | Every cluster would pay in disk and network at all times |
| Empty every tally at the seam, and book all that was open as unmatched | Exact, but over half a second of requests would have no events even if no rule had changed |
| Let the audit book what is missing at the end | It would hide every later loss |
| **Compare once, at the seal** | It changes nothing if the releases agree, and the audit stays as strict afterwards |

The old records are gone, but their sum is in the seal's total, and their hops are in the last graphs and the residue. What a new slicer holds open is
found by ending a copy of it. So no part of this depends on a rule.

Hops are matched by their links, so a request is neither lost nor listed twice. Other events are known only by count and checksum, and their difference
goes to `background`. It is taken only once, and only with the whole residue, so events that are lost later, or with the residue, still unbalance the audit.

## What is left

- If the new rules give an event to a request after the seal, and the old ones gave it to another before it, both graphs count it, and `background` is short by as much.
- A hop that the old rules held open for over 2 s longer than the new ones do is not carried across. Its events are `background`.
  One that the new rules hold open for over 15 minutes longer is listed twice.
- An imbalance from before the upgrade, such as that of an earlier one, goes into `background` too. The log gives the number.

A release that forgot to raise the format would get no seam, so the build fails until a new version has one. That also ends upgrades of one stitcher at a time,
which could never have been right: after a failover two releases would have sliced one stream.

## The difference goes into open windows

It used to be added to the sealed total. So a final count of `background` changed at an upgrade and could fall, and the metrics needed a second field to hide that. Now the seam carries the difference, and the next steps book it. A negative one is taken from their own background, then from their other counts, and the rest waits for the next step. Those steps book the events that were counted twice, so they have enough.
