# "Zoom to range" changed the verdict, and a saved backlog lost its table

**Found by** the outside check of the page. Zooming turned a backlog into "no rise", and changed the causes of other recordings. A saved backlog had the requests' times, and no table or example.

**Cause.** Zooming asked a new question, with the verdict's range and baseline. The saved page knew only the requests' part of a verdict.

**Fix.** Zooming asks the permalink's question, with a narrower chart. A saved file has the backlog's times, table and a long job.

**Tests.** `test_zooming_changes_only_the_chart` and `test_a_backlog_is_zoomed_and_saved_with_its_table`.
