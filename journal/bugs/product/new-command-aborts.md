# The command line aborted on the answers of earlier releases

Found by the outside check of operations. `status`, `why` and `windows` ended with SIGABRT against a stitcher that was not upgraded yet.

**Cause.** The printers indexed constant JSON by fields that old answers lack, which is an assertion.

**Fix.** They use checked access, and the command says to upgrade that stitcher or to use `--json`.

**Cost.** None.

**Test.** `Report.AnAnswerOfAnEarlierReleaseAbortsNothing`.
