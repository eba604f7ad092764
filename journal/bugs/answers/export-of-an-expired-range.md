# An export of a partly expired range succeeded

**Found by** the outside check of the connectors.

**How it showed.** `otlp --range` sent only the slow requests of the range's first part, and exited with 0.

**Cause.** Only what expired during the export counted as missed. What had expired before was logged.

**Fix.** With `--range`, both count. Without it the export is of all that is kept, and is whole.

**Cost.** Scripts that give too wide a range now see exit code 1.

**Tests.** `Export.IsNotWholeIfAPartOfItsRangeHasExpired`.
