# The chart misread sizes, and the tarball could not upgrade

**Found by** the fourth outside check of the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| `memoryMiB: 1048576` became `--memory=1.048576e+06M`, and `diskGiB: 0.5` or `20Gi` became `--disk=0M` | Helm reads a file's numbers as floats, and `mul` makes 0 of the rest | A schema wants whole numbers, and the template prints them so |
| The manual's `cp` failed with "Text file busy" while a collector ran | It wrote into the running program | `--remove-destination` |
| `Host: LOCALHOST` got 403 | Case counted | It does not |
| Collectors of 0.1.0 did not take up new certificates | They never could | The manual says to restart them |

**Cost.** A values file with such a size is now refused.

**Not mended.** `deep-audit` by a user who may not run it says only "no answer". The packaged manual's links to source files lead nowhere.

**Tests.** `test_a_size_in_a_values_file_is_read_rightly_or_refused`, and the check of `Host` in `tests/test_answers.py`. The manual's two lines have none.
