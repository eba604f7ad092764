# Summaries that keep their names were not adopted

**Problem.** `stacks` had other rows from a cluster than from the same recordings, even [with no sample](blame-of-every-request.md). A summary folds light rows each time it is encoded. What is light in one piece or roll-up can be heavy in their sum, so the names that survive depend on how the requests were divided.

No summary of bounded size can keep the heavy names of any input with exact sums, whatever the order of merging: a part must drop some name that may prove heavy.

| Option | Verdict |
|---|---|
| One fixed tree of merges | A window's tasks would all have to go unfolded to one stitcher, and roll-ups would have to cross eras |
| Forget one field for all rows, until few are left | It merges in any order, but loses the one slow host among a hundred |
| Answer from graphs while they are kept | Nothing more is stored, but a final answer would change when they expire |
| Keep names in each band that has up to 256 | Tried. The test's lock has 16 waiters times 16 holders, so 180 of 264 rows still differed. Stored bytes went from 32 to 37 a hop, and a summary of many bands had no useful bound |
| Keep names while the whole summary has up to 4,096 | Tried, in [sums-by-name.patch](sums-by-name.patch). See below |

The number of names only grows with a merge. So if a range's sum is within the bound, so was each of its parts, and its sums by name are exact. A generated test of that passed. But ten seconds of nine hosts already pass the bound, so 30 of 50 rows still differed. Stored bytes went from 32 to 40 a hop, a window's summary of a thousand hosts from under 30 KB to 53, and finer rows changed one verdict for the worse.

**So the bug is open.** Light rows' names depend on the division. Requests, ledgers and sums by band and kind do not, nor do those by route in bands of up to 128 rows: `Division.ChangesNoRequestAndNoSumByRouteAndKind`. Which graphs a piece keeps for long depends on it too.

## `stacks` sums the graphs

The third option was taken after all, for `stacks` alone: a verdict may already lose detail with its graphs. Up to 500,000 requests are added in the order of their ids and folded once, so the division does not show. `readers/rows_of_stacks_differ` passes.

Two more ways to make the stored sums themselves independent were worked through, and not built.

| Option | Verdict |
|---|---|
| Keep names for a priority sample of rows, whose threshold only rises | It merges in any order. But a heavy lock's time becomes an estimate, about 2 points off at 128 rows, where today it is exact |
| Choose a window's names from earlier windows | A new incident would have no names at first, and steps that are under way together cover up to 256 windows |

So a longer or older range still gets the stored sums. Each named row there has at least the time shown, in any division, and the rest is under its kind.
