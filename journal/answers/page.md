# The web page: no framework, and one screen

## Choices

- **d3 from Debian, and plain modules.** A bundler and a framework would make `make` depend on npm, for three views.
  d3 does the scales, axes and brush. The cost is Debian's version 5 with no type declarations, so `tsc --strict` checks
  our code and the API's shapes but not the calls into d3. Only this option was built.
- **Cells on a canvas, the rest in SVG.** A map has 240 columns of up to 80 cells and is redrawn every 2 s.
- **Markup from strings is switched off** with a Trusted Types policy, so a hostile name cannot become an element even
  through a later mistake.
- **The address is the state.** Every control changes the part after `#`, which gives sharing and the back button at once.

## What the screenshots showed

Each of these passed any assertion that we would have thought of writing.

| Seen | Change |
|---|---|
| With one of 1,000 hosts 12 s late, the verdict said that it waited for "gateway-1, gateway-10, gateway-100 and 997 more" | The newest window always waits for everybody. `why` now names the hosts of the oldest provisional window, and the page shows them only when results are 3 s behind |
| The late host had no banner, because its "holds up" flag was off at that moment | The banner goes by lag |
| Healthy hosts were 1.5 s behind, close to the 2 s at which they turned amber | The threshold is 3 s |
| A tier was red, the colour of lock time, and another orange, the colour of queueing | Tiers have a palette of their own |
| The font drew `0x5634…` as `0×5634…` | Ligatures are off |
| "Proven", standing under a lock's holder, seemed to be about the holder | The line now says which link it is about |
| A few cells lay far below all others in the heat map | They were ledger hops that had become roots, since their calls were given to no hop |
| A new cluster showed a chart of the first half second of 1970 | With no results, the page says how to get some |
| A dead stitcher was a small red word below the fold, beside its last memory figure | It has a banner, and no stale figures |

## Wakes as evidence

A hop stores no wake, only each segment's holder, and segments of one owner are summed. Storing every wake would undo that
on a hot lock. But the kind of wait says which record named the holder, so `holder_evidence` is worked out on reading, and the page
says it in words. It gives no time for the wake.

## Perfetto

Neither Debian 12 nor conda-forge has it. We built `trace_processor_shell` from its source (reported as v58.2) and loaded 36 traces, the two slowest
and two random requests of nine workloads. Each had all its slices and flows, no slice nested deeper than its hop, and no error in `stats`. Its web UI was not tried.

## Names stay text

Traced names only ever become text nodes, and the page's security policy makes the browser refuse any string as markup. Hosts are named as late only
when the cluster could take their events, so that a dead stitcher is not blamed on them.
