"""The page of a script's cluster, in Chromium."""

import time
from pathlib import Path

from tests.browser import Page
from tests.live.support.cluster import HTTP_PORT
from tests.live.support.script import DIR

LEAN = "--shape=lean", "--rate=3000"
URL = f"http://127.0.0.1:{HTTP_PORT}/"


def open_page(address=""):
    page = Page(Path(DIR))
    page.open(f"{URL}#{address}")
    return page


def looks_live(page):
    return any(mark.is_displayed() for mark in page.driver.find_elements("css selector", ".live"))


def asks(page, action=lambda: None, seconds=5):
    """Whether the page asks a question within that time of the action."""
    page.script("performance.clearResourceTimings()")
    action()
    time.sleep(seconds)
    return page.script("return performance.getEntries().some(e => e.name.includes('api/v1'))")
