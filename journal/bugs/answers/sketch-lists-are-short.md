# Lists of sketched windows were short with no note

**Found by** the outside check of the ledger of clients' requests.

**How it showed.** With a late host and a small `--disk`, a healthy tier listed 20 of 122 requests.

**Cause.** Whether a window was only sketched was guessed from its counts: under half, less ten.

**Fix.** If the catalog says that a window is a sketch, any shortfall gets the note.

**Cost.** None.

**Tests.** `Requests.SaySoOfASketchHoweverFewItLacks`. `LateHosts.AnswersStayFreshWhenResultsThatWaitHaveFilledTheirShareOfTheDisk` checks each short list too, but passes without the fix.
