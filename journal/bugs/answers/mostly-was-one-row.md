# A list's "mostly" was one row of blame

Found by the outside check of the readers. Requests that spent 91 to 97% of their time on one lock were listed as "5% lock", or as asleep, by `requests` and the page. `show` gave twelve rows of 1% and "88% others".

**Cause.** Blame has a row for each holder, and a brief line has only the first. The page added up rows that it was never sent.

**Fix.** A brief line has `mostly`, the kind and host with the most time. Its `blame` stays as it was, since final requests do not change. Among the rows that `show` and the page leave out, a kind and host that outweigh the first row are named.

**Cost.** About 50 bytes a brief line.

**Test.** `Report.ALockWithManyHoldersIsWhereMostOfTheTimeWent`.
