# The page keeps its verdict

Saving, linking and zooming changed the verdict on the screen: a stall of 29.5 s was saved as half a second, and an ended incident turned red. The page built each next question from the range that the last answer had chosen, and `why` judges a given range by another rule than one that it finds.

| Option | Result |
|---|---|
| Always ask by the incident's key | Tried. The times hold, but the sentence is worded otherwise and the other incidents are gone, so 2 of 6 links differed from their view |
| **Repeat the view's own question as of its moment, and use the key only to ask in another way** | Chosen. A link or file has the same sentence, and another baseline, percentile or zoom keeps the times |

A hang that the end of a recording cuts off is linked by its key, since only that names the earlier moment. A verdict about one host has no key, so the page still makes one from the listed incident.

"Compare with its peers" was offered for hosts that have none. We first looked for another host among the sums of blame, but light rows there have no host even in a tier of one. The page now asks for the comparison once, over ten seconds, and offers it if that works.

`tests/test_page_keeps_its_verdict.py` has the cases. Not tested: that an incident opened within three minutes of its end is final, and that arrows clear their labels.
