# A limit, or a bug

The manual listed 34 cases in which an answer can be wrong, and most had no test. Each was tried, on made-up events or on real servers. One that the answer marks, as `inferred`, `unsplit` or
incomplete, stayed a limit. Each other became a known issue, with a test that is expected to fail. `tests/known/test_readme.py` compares the README's rows with those tests.

Four cases were not as the manual had them:

| The manual said | Seen |
|---|---|
| A proxy is blamed if all its attempts to connect fail | HAProxy's verdict was right with dropped SYNs, and with dropped replies. It is still wrong in `mtu-black-hole`, on the large estate, so that is the test |
| Long polls that outlast the results are a hang | Only those that begin after a calm time. Polls that are there from the start were calm |
| After a command with no reply, the next call may go astray | In 2 of 12 orders of events, and both times as `inferred` |
| A reply 60 s after its connection was passed on is not listed | It is listed, as a request of 60 s with no reply |

A second pass, on real servers, found two rows whose answer has no mark, and made them known issues. A request whose call went to the reply before it says `complete` (`graphs/batch_after_cache_hit`).
And on an older HTTP/2 connection a request lacks `failed`, but `why` says calm with no doubt (`verdicts/failures_on_an_older_connection`).
