# A replay that was stopped by a signal counted twice when run again

**Found by** the outside check of the collector.

**How it showed.** After SIGTERM, a second `replay --shift` made 309 requests of 200. Without `--shift` the rest never arrived, and nothing said so.

**Cause.** So as to hold up no window, a stopped replay closed its streams, which is just what a whole one does.

**Fix.** It tells the owners that it is leaving. They retire the streams after 10 s, so that those are listed as `missing` and can be opened again. A run within that time finds them open, and no request is cut in two.

A retired recording that had not begun would have drawn the seal to its start, perhaps an hour ahead, as it did after a kill and a `retire`. It now leaves the roster at once.

The check of this fix restarted the stitcher within those 10 s, and the stream stayed open. The tenure now notes that it is leaving: `Roster.AReplayThatHasLeftIsRetiredThoughTheStitchersRestart`.

**Cost.** Final results wait those 10 s.

**Test.** `test_a_stopped_replay_goes_on_and_counts_once`.
