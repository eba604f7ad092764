# An incident was saved or opened as another, or without its end

**Found by** the outside checks of the readers and of the page.

**How it showed.** `incidents --save` wrote the larger of two that overlapped. An ended one lost its end, and a stall of 29.5 s was saved as its last half second. In recordings that end in a hang, the list had a worse verdict than `why`.

**Cause.** A row was handed on as a range and an entry tier, from which `why` searched anew by other rules. Only `why` went back to before the recording's end cut off the hang.

**Fix.** Each row has a key, and `why` with that key repeats the list's search and tells that finding. The list goes back as `why` does.

**Cost.** `why` has one more parameter.

**Tests.** `Incidents.EachThatIsListedOpensAsItself`, `test_a_hang_is_listed_with_the_cause_that_why_gives`.
