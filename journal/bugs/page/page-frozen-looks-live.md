# A frozen stitcher looked live after a click, and a healthy one dead after a selection

**Found by** the outside check of the page.

**How it showed.** "Live" came back for 3 s after any link. After 40 s of selected text the page said "does not answer".

**Cause.** Each view began with no memory of trouble, while the old one stayed on the screen. A refresh's time limit ran on during the pause.

**Fix.** A view takes over its predecessor's trouble, and a pause moves the limit. It cost nothing.

**Test.** `tests/known/page/link_revives_frozen_view.py`, `tests/known/page/long_selection_blames_stitcher.py`.
