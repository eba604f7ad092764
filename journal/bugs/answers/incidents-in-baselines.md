# Incidents of another kind were baselines, and periods had false bounds

**Found by** the generator of made-up incidents, in 97 of its first 400 seeds.

**How it showed.** A rise was set against an outage or a time of refusals, so recoveries were incidents. Periods began and ended up to 20 s off. A second hang was hidden, and chance failures were incidents.

**Cause.** Each gauge and traffic knew only its own rises. A stretch took in the noise beside it, and in sparse traffic one usual failure was a tall pulse. A hang ends in one block, so it passed for a usual burst. Failures that the baseline lacked met a lower bar.

**Fix.** One pass over all incidents moves each baseline clear of the others, and drops what was only a recovery. A stretch is cut to the part whose counts fit the calm least. The count of failures is always tested against the number of looks.

**Cost.** A few failures after a short calm need more of them to be an incident. Each search keeps the incidents of three more minutes.

**Wrong steps.** Cutting ends by their level kept any block with one usual failure. Cutting brief ends put the first failures into the baseline.

**Tests.** `Seeds/Stories.AreToldTruly`, with seeds 7, 8, 12, 13, 15 and 17.
