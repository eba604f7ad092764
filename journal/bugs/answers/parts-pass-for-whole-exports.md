# Two commands exited with 0 on a part of their output

**Found by** an outside check of exports.

| How it showed | Cause | Fix |
|---|---|---|
| `otlp` with a range that ended 20 s ahead sent 289 of 2,325 requests | The range was cut off at the present before it was judged | It waits its 10 s for the range's own end, and exits with 1 without it |
| `deep-audit --list` into a full disk lost its list | Each command had to check its own output | The program checks after every command |

**Cost.** A job that exports a range which has not ended now fails, as the manual always said.

**Tests.** `Export.IsNotWholeIfItsRangeHasYetToEnd`, and `test_an_answer_that_cannot_be_written_is_an_error`.
