"""Pressing Find again with the same fields keeps the old result."""

import time

from tests.live.support.cluster import Cluster
from tests.live.support.page import LEAN, asks, open_page
from tests.live.support.script import verdict

cluster = Cluster(1, etcds=0)
cluster.fleet("f", 3, 100, *LEAN)
time.sleep(4)
page = open_page("view=find")
page.see("p.muted", "found")


def press():
    page.script("document.querySelector('button[name=find]').click()")


press()
time.sleep(2)
asked = asks(page, press, 3)
verdict(asked, f"the second press made a search: {asked}")
