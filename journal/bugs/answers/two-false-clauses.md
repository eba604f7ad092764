# Two clauses were false

**Found by** the outside check of verdicts.

**How it showed.** "No endpoint is slower" was said of one that went from 101 to 141 ms, and "such as 429" of new 401s.

**Cause.** The first allowed 50%. The second took the highest code.

**Fix.** A median may grow by a fifth, which is less than any rise. The code is that of most new refusals.

**Cost.** None.

**Tests.** `Mix.NoEndpointIsSlowerIsSaidOnlyIfSo`, `Failures.HaveTheCodeThatIsNew`.
