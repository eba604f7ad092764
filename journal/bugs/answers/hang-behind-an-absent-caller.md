# A back end that hung while its caller's collector was away was not reported

Found by an outside check of [the fix for restarts](../join/restart-makes-requests.md), in 4 of 4. `why` said calm, and then that the gateway was down or no longer traced.

**Cause.** A hang is judged against the requests that entered at its tier. Before that fix the back end's callees had counted as such. Now there were none, so the hang was passed over.

**Fix.** If an entry tier has fallen silent, a hang that began since at a tier which it used to call is judged against its requests.

**Cost.** It is told only once that silence is plain, after about 10 s. One more read of summaries for each such hang, which was not measured.

**Test.** `Why.NamesAHangBehindATierThatIsNoLongerTraced`.
