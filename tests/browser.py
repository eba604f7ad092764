"""Drives the web page in real Chromium."""

import os
import re
import shutil
from contextlib import contextmanager
from pathlib import Path

import pytest
from selenium import webdriver
from selenium.webdriver import ActionChains, Keys
from selenium.webdriver.chrome.service import Service

from lab.rig.waiting import wait_until


class Page:
    def __init__(self, downloads: Path) -> None:
        options = webdriver.ChromeOptions()
        options.binary_location = shutil.which("chromium")
        flags = """headless disable-gpu disable-quic no-first-run disable-background-networking
            disable-component-update disable-sync disable-dev-shm-usage window-size=1440,1200"""
        for flag in flags.split() + (["no-sandbox"] if os.geteuid() == 0 else []):
            options.add_argument(f"--{flag}")
        options.add_experimental_option("prefs", {"download.default_directory": str(downloads)})
        options.set_capability("goog:loggingPrefs", {"browser": "WARNING"})
        self.driver = webdriver.Chrome(
            service=Service(shutil.which("chromedriver")), options=options
        )
        self.downloads = downloads

    def open(self, url: str) -> None:
        self.driver.get("about:blank")
        self.driver.get(url)

    def texts(self, selector: str) -> list[str]:
        script = """return [...document.querySelectorAll(arguments[0])]
            .map(e => e.innerText ?? e.textContent)"""
        return self.driver.execute_script(script, selector)

    def see(self, selector: str, pattern: str = "") -> str:
        """Waits for an element whose text matches, and returns that text."""

        def matching() -> list[str]:
            return [t for t in self.texts(selector) if re.search(pattern, t, re.S)]

        try:
            return wait_until(matching, f"{pattern!r} in {selector}", 60)[0]
        except TimeoutError:
            pytest.fail(f"no {pattern!r} in {selector}; the page says {self.texts('main')}")

    def find(self, selector: str):
        self.see(selector)
        return self.driver.find_element("css selector", selector)

    def click(self, text: str, among: str = "a, button") -> None:
        """In one step, since a refresh may replace the element."""
        script = """const found = [...document.querySelectorAll(arguments[1])]
            .find(e => e.textContent.includes(arguments[0]));
            found?.click();
            return !!found;"""
        wait_until(lambda: self.driver.execute_script(script, text, among), f"a link {text!r}", 60)

    def drag(self, begin: float, end: float, shift: bool = False) -> None:
        """Over a part of the heat map's width."""
        overlay = self.find(".heatmap .overlay")
        width = overlay.rect["width"]
        actions = ActionChains(self.driver)
        if shift:
            actions.key_down(Keys.SHIFT)
        actions.move_to_element_with_offset(overlay, int((begin - 0.5) * width), 0)
        actions.click_and_hold().move_by_offset(int((end - begin) * width), 0).release()
        actions.key_up(Keys.SHIFT).perform()

    def script(self, source, *arguments):
        return self.driver.execute_script(source, *arguments)

    def fits(self):
        return self.script(
            "const e = document.documentElement; return e.scrollWidth <= e.clientWidth"
        )

    def await_refresh(self, question):
        """Until the page has had two more answers to that question, so has drawn at least one."""
        self.script("performance.clearResourceTimings()")
        count = "return performance.getEntries().filter(e => e.name.includes(arguments[0])).length"
        wait_until(lambda: self.script(count, f"api/v1/{question}") >= 2, "two refreshes", 60)

    def open_with(self, url, source):
        """Runs a script before the page's own."""
        added = self.driver.execute_cdp_cmd(
            "Page.addScriptToEvaluateOnNewDocument", {"source": source}
        )
        self.open(url)
        self.driver.execute_cdp_cmd("Page.removeScriptToEvaluateOnNewDocument", added)

    @contextmanager
    def as_phone(self):
        send = self.driver.execute_cdp_cmd
        screen = {"width": 375, "height": 740, "deviceScaleFactor": 1, "mobile": True}
        send("Emulation.setDeviceMetricsOverride", screen)
        send("Emulation.setTouchEmulationEnabled", {"enabled": True})
        try:
            yield
        finally:
            send("Emulation.setTouchEmulationEnabled", {"enabled": False})
            send("Emulation.clearDeviceMetricsOverride", {})

    def swipe(self, begin, end, down=0):
        """With a finger, over a part of the heat map's width."""
        box = self.script(
            """arguments[0].scrollIntoView({block: 'center'});
            return arguments[0].getBoundingClientRect()""",
            self.find(".heatmap .overlay"),
        )
        for step, kind in enumerate(["touchStart", *["touchMove"] * 8, "touchEnd"]):
            x = box["x"] + box["width"] * (begin + (end - begin) * step / 8)
            points = [{"x": x, "y": box["y"] + 130 + down * step / 8}] if step < 9 else []
            self.driver.execute_cdp_cmd(
                "Input.dispatchTouchEvent", {"type": kind, "touchPoints": points}
            )
