"""The front as a view of one recording, in which a worker's queries enter behind it."""

import json
import subprocess
import tarfile

import pytest
from selenium.webdriver.support.select import Select

from lab.apps.grading import answers_of
from lab.corpus.case import CORPUS, SUFFIX
from lab.rig.programs import STITCH, output
from tests.test_otlp_delivery import receiver, reply


@pytest.fixture(scope="module")
def recordings(tmp_path_factory):
    folder = tmp_path_factory.mktemp("superset")
    with tarfile.open(CORPUS / f"apps/superset{SUFFIX}") as archive:
        archive.extractall(folder)
    return folder / "recordings"


@pytest.fixture(scope="module")
def answers(recordings):
    with answers_of(recordings) as answers:
        yield answers


def export(recordings, *flags):
    with receiver(lambda _: reply(200)) as (port, _):
        command = [STITCH, "otlp", f"--input={recordings}", f"--endpoint=http://127.0.0.1:{port}"]
        return subprocess.run([*command, *flags], capture_output=True, text=True, timeout=60)


def test_an_export_of_the_front_and_one_of_the_rest_make_the_whole(recordings, answers):
    rest = ",".join(set(answers.ask("why")[0]["entries"]) - {"edge"})
    whole, front, behind = (
        json.loads(export(recordings, *flags).stdout)["sent"]
        for flags in ([], ["--front=edge"], [f"--front={rest}"])
    )
    assert front > 0 and behind > 0 and front + behind == whole


def test_an_export_refuses_a_front_that_is_no_tier(recordings):
    done = export(recordings, "--front=edge,egde")
    assert done.returncode == 1 and "egde" in done.stderr and not done.stdout


def test_a_list_with_calls_goes_on_without_one_of_its_tiers(answers):
    assert answers.ask("requests?calls=true&front=edge,gone") == answers.ask(
        "requests?calls=true&entry=edge"
    )


def test_it_changes_no_request_and_no_window(recordings, answers):
    every = answers.ask("requests")
    for front in "edge", "meta":
        answers.ask(f"why?front={front}")
        assert answers.ask(f"requests?front={front}") == [
            r for r in every if r["hops"][0]["tier"] == front
        ]
    fresh = output(STITCH, "windows", "--json", f"--input={recordings}")
    assert answers.ask("windows") == [json.loads(line) for line in fresh.splitlines()]


def test_the_page_says_which_it_took_and_keeps_another_in_every_view(page, answers):
    page.open(f"http://{answers.address}/")
    page.see("option", "^Automatic: edge$")
    assert "behind the front" not in page.see("h1", "rose")
    Select(page.find("label:nth-child(4) select")).select_by_visible_text("meta")
    page.see("h1", "behind the front")
    page.click("Profile")
    page.see(".doubt", "front tier meta")
    page.click("Services")
    page.see("td", "meta")
    assert "superset" not in page.texts("td")
    page.click("Find")
    page.see(".keys", "^meta$")
