# Lists of sketched windows were short with no note

**Found by** the outside check of the ledger of clients' requests.

**How it showed.** With a late host and a small `--disk`, a healthy tier listed 20 of 122 requests.

**Cause.** Whether a window was only sketched was guessed from its counts: under half, less ten.

**Fix.** The catalog's own word decides.

**Cost.** None.

**Tests.** `LateHosts.AnswersStayFreshWhenResultsThatWaitHaveFilledTheirShareOfTheDisk` checks each short list.
