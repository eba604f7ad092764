# Bad settings were taken without a word

**Found by** the second outside check of the operator's tools.

**How it showed.** With `/etc/stitch/stitch.toml` a link to a volume that was not mounted, `serve` ran alone with all defaults. `disk = -1` was 16 EiB, and `"010G"` 8 GiB.
An unreadable file was called bad TOML, and a pipe missing.

**Cause.** The test for the file followed the link. The parser of flags reads numbers as C does.

**Fix.** The link counts as a file, which then is missing. Sizes are decimal and never negative. The file is opened before it is parsed.

**Cost.** None.

**Tests.** `tests/test_settings.py`, and `Settings.ASizeIsDecimalAndNeverNegative`.
