"""A pool of four threads that a burst has filled loses calls, and the graphs are `complete`.

nginx calls a dispatcher. Each request makes two Redis calls at once, and waits for both.
"""

from tests.live.support.estates import judge_graphs

judge_graphs("pool", hops={4})
