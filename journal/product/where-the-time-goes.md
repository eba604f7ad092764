# Where the time goes at full size

The question, which one machine cannot answer: with 5,000 hosts on 48 separate two-core stitchers, in which
phase does a window's time go, do the machines compute or wait meanwhile, and why are the last ones last?
