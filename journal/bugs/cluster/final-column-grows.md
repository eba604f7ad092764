# A heat map's newest column said `final`, and then grew

**Found by** the outside checks of clients' records and of readers, with no fault: 8 or 9 columns changed in 15 s.

**Cause.** A column was final if its part within the range was, and the range had been cut at the newest result.

**Fix.** It goes by the end that was asked for, or by the column's own. With no stream open, a column is final once its time has passed, so a recording's last column still is.

**Cost.** None.

**Tests.** `Heatmap.AColumnIsFinalOnlyOnceNothingCanBeAddedToIt`, and `tests/known/readers/final_column_grows.py`.
