# Listing a week's incidents, and saving one

## Finding them

A week is read in blocks of 34 minutes. An incident of a minute is 3% of one, so it moves p99 only if a third of its requests were slow. Two incidents in one block become one, and an end is half an hour off.

| Option | Cost |
|---|---|
| Read the week in blocks of 4 s | 151,200 heads, each with a row for every host |
| Store each incident as it is found | A new kind of replicated state, which depends on who asked and when, and which recordings lack |
| Look again where the long blocks hint at one | Up to 24 more searches, most without hosts and edges |

The first two were ruled out on paper. A hint is a count and not a percentile: a block with twice the usual share of slow or failed requests, and 20 more. The closer search then applies the usual test, so a false
hint costs only time. In the unit test, incidents of 20 s, 60 s, 60 s and 84 minutes within 11 hours all get both times to 3 s. What it can miss is a short incident of one host that harmed few requests.

## Saving one

A report written in C++ would draw everything a second time. So the file holds the page's own modules as `data:` URLs behind an import map, and the answers that they ask for.
All is in base64, so no traced name can end an element, and the policy allows no network. The tutorial's incident takes 1.0 MB. The full page cannot be used as it is: a dragged range would
get the saved answer to another question. So the file has an entry of its own, which removes every link but those to its requests.
