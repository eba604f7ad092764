# `StitchRequestsFail` never fired for failures in bursts

**Found by** the outside check of the readers.

**How it showed.** All requests failed for one second in every nine. The alert began 8 times in 135 s, and never fired.

**Cause.** The metric goes after a lull of 5 s, and its labels change with the verdict. Either restarted the rule's minute.

**Fix.** The rule bridges 30 s, and is one alert for each entry tier. The endpoint and tier are in its text.

**Cost.** It resolves 30 s later, and no longer has the labels `endpoint` and `tier`.

**Test.** `tests/alerts_test.yml`, and `tests/known/readers/alert_for_failures_in_bursts.py`.
