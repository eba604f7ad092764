# Lists of access were misread

Found by the outside check of operations.

| Input | What 0.6.0 did |
|---|---|
| `serial=0A1B` in `revoked.txt`, as the manual's own command prints it, or a byte-order mark | Refused the list, and with it every later change of certificates. A restart then failed |
| That file with CR as line ends, and a comment first | Revoked nobody, in silence |
| `local-readers = []` | Left the group `sudo` in |
| `local-readers = "wheel, bob"` | Left bob out |
| `collector.enroll` or `etcd.bootstrap=no` in the chart | Ignored the first, and took the second for yes |

**Cause.** The list was parsed inside the one reload of the whole folder, by a reader that knew one form. An empty array gave the flag no value, so its default stayed. The chart's schema named three values.

**Fix.** `RevokedList` reads those forms, and names the line of anything else. At a reload it takes the good lines and gives none back, since a bad line may be an entry that was mangled. At the start it still refuses, because there it cannot know what it would let in. While writing the test we saw that the manual's example of a reader's name, `ada`, is a hexadecimal number, and so revoked nobody: a word of lower-case letters alone is now an error. Lists of names share their parsing with lists of addresses. The schema names every value, and allows no other.

**Cost.** None in speed. Values files with keys that the chart never read now fail, and the changelog says so.

**Test.** `Revoked.*`, `Settings.AListOfNamesMayBeEmptyOrHaveSpaces` and `test_a_mistyped_value_is_an_error`.
