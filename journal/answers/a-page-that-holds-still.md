# A page that holds still, and admits when it is old

## Refreshes destroyed what the reader was using

Each place was redrawn whenever its data had changed, which on a live cluster is every refresh. The focused link vanished, a click whose press and release
straddled a refresh was lost, and a scrolled table jumped back.

| Option | Verdict |
|---|---|
| Save and restore the focus and scrolling | Does nothing for a click under way or a selection |
| A library with a virtual DOM | The page has no build step, and every view would be rewritten |
| Draw as before, then patch the old elements to match | 50 lines, and the views barely change. Chosen |

Patching cannot keep a selection whose text changes, so answers wait while text is selected, and the page says that it is paused. They also wait during a press, since a
banner that appears would move the target. The price of patching is one rule: a handler must not refer to the element that it was drawn on.

## A frozen stitcher fails no call

The banner came only from a failed `fetch`, and a stopped process accepts connections and says nothing. A short timeout would break long questions, such as a week's verdict. So
the clock is watched apart from the calls: 3 s overdue shows the banner, and the call may still finish. The age of results is taken from the stitcher's clock, since a
browser's may be minutes off.

With two of three stitchers down every host lags, and the page had named them. A host now counts as late only if the cluster could have taken its events.

## Touch

d3's brush took every touch, so scrolling over the heat map chose a range. Choosing on horizontal swipes alone was rejected: a scroll that starts at a slant would still
replace the verdict, and it offers no way to set a baseline. A finger chooses only after a button has armed the chart.
