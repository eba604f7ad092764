# One gate for the text that leaves a host

**The problem.** Each source of names masked for itself, and each check found one that had forgotten.

| Option | Why not, or cost |
|---|---|
| A type that only a masking function can make | Every decoder, slicer and test makes definitions too, so the type would need a way around it |
| The rule for threads, on all names | It takes `paymentreconciliation`, a pod's hash and `Sha256Avx2Transform` |
| **A narrow rule at the one place where a definition enters a batch** | Chosen. It takes e-mail addresses and numbers as long as a card's, and applies the mode |

A source that knows a name to be made at run time still masks more, since only it knows that. If it forgets, the worst kinds of data still stay.

The narrow rule is also safe on JSON and prose, so one call covers every answer about older results. For that it spares what ids, times and machines' names look like: digits that stand alone, groups of under four, and numbers that begin with 0, 1 or 20.
