# One lost old result made `why` fail for the present

Found by the outside check of the readers. After one bad block in an hour-old file of a lone stitcher, every `why` without a baseline gave 503, and the alerts that rest on it resolved. That would have lasted for 28 days.

**Cause.** `why` searches up to 30 days for a calm, and any hole there failed the whole question.

**Fix.** If all live stitchers have answered and the hole is before the time asked about, `why` searches only what is later, and says so. An outside check then got "calm" where the loss fell into an incident. So with under 30 minutes left before the range, no rise is `too_little_data`.

**Cost.** Such an answer is never final, and takes 0.4 s more for each hole that it meets.

**Test.** `Why.FailsForLostResultsOnlyIfAskedAboutThem`.
