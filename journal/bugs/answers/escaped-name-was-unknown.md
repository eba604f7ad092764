# A name with odd bytes was refused as it was shown

**Found by** the outside check of the connectors.

**How it showed.** Filters refused `caf\xe9` and suggested that very name. An incident there removed every verdict metric, since the metrics ask by the shown name.

**Cause.** Nothing undid the escapes.

**Fix.** Each question's filters are read back, if the result would be shown as it was typed. So systemd's `\x2d` stays as it is.

**Cost.** None. `retire` still needs the raw name.

**Tests.** `Filters.TakeANameAsItIsShown`.
