# `why --host` denied that its host was late or had lost events

Found by the outside check of the readers. With a frozen collector it said that the tier was down. Afterwards it said, as final, that no request had finished and no event was lost.

**Cause.** Windows with no request of that host were dropped, and their late hosts and losses with them.

**Fix.** Such windows stay, empty. The sentence for an outage names the host that was asked about.

**Cost.** None.

**Test.** `Why.KeepsTheDoubtsOfAHostThatHasNoRequestLeft`.
