# Calls that some requests had always made passed for new ones

**Found by** an outside check of verdicts.

**How it showed.** One request in 20 missed a cache and made 75 calls, before as after. A slower database came "with api making 75 calls to pg a request, was 2.8".

**Cause.** The slow requests' calls were set against the baseline's mean. The only guard was a mean 1.3 times as high, which some 30 misses pass by chance.

**Fix.** Where only some requests make many calls, such requests must be three times as common as in the baseline, as for any rare call.

**A wrong first try.** Falling back on the mean gave "5.8 calls, was 2.8" for the same recording: the same chance. And "as many calls" first meant within 1.8 times, so a check of the fix saw lists that grew from 30 calls to 50 blamed on their database. It is now 1.3 times.

**Cost.** Misses that only double in number are not told.

**Test.** `Why.CountsNoCallsThatSomeRequestsAlwaysMade`.
