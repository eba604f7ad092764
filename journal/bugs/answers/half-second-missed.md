# Half a second that was 25 ms slower was missed

**Found by** the independent check of 0.2.0.

**How it showed.** After 10 s of steady calm, a rise had to be 35 ms.

**Cause.** The guess at a calm's tail was heavy until it had been steady for a whole minute.

**Fix.** It now lightens with each steady window.

**Cost.** None in the simulated false alarms. 10 ms still takes a minute of calm: busy machines have such bursts in one window of ten, and ten seconds without one are common.

**Tests.** `History.FindsHalfASecondAfterAShortCalm`.
