"""`bucketlog ui` in Chromium."""

import json
import os
import shutil
import subprocess
import sys
from urllib.parse import urlsplit

import pytest
from playwright.sync_api import expect, sync_playwright

import bucketlog
from bucketlog_lab.store import Fault

QUIET = "--disable-gpu --disable-quic --no-first-run --disable-background-networking --disable-component-update"
MARKUP = "<img src=x onerror=alert(1)>"
PATIENCE_MS = 60_000


@pytest.fixture
def tab():
    if not (chromium := shutil.which("chromium")):
        if os.environ.get("CI") == "true":
            pytest.fail("CI must test the page in a browser, and `chromium` is not on the PATH")
        pytest.skip("`chromium` is not on the PATH")
    expect.set_options(timeout=PATIENCE_MS)
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=chromium, args=[*QUIET.split(), "--disable-sync"])
        tab = browser.new_page()
        tab.set_default_timeout(PATIENCE_MS)
        surprises = []
        tab.on("pageerror", lambda error: surprises.append(error))
        tab.on("dialog", lambda dialog: surprises.append(dialog) or dialog.dismiss())
        tab.on("console", lambda line: "Content Security" in line.text and surprises.append(line.text))
        tab.on("request", lambda it: urlsplit(it.url).hostname == "127.0.0.1" or surprises.append(it.url))
        yield tab
        browser.close()
    assert surprises == []


@pytest.fixture
def command(url, tmp_path):
    bucketlog.init(url, tmp_path / "writer")
    bucketlog.join(url, tmp_path / "viewer", on_demand=True)
    return [sys.executable, "-m", "bucketlog", "-C", tmp_path / "viewer"]


@pytest.fixture
def server(command):
    with subprocess.Popen([*command, "ui", "--port", "0", "--timeout", "2"], stdout=subprocess.PIPE) as server:
        server.address = server.stdout.readline().decode().strip()
        yield server
        server.kill()


@pytest.fixture
def db(command, tmp_path, monkeypatch):
    monkeypatch.setenv("BUCKETLOG_AUTHOR", "flood-bot")
    with bucketlog.open(tmp_path / "writer", follow=False) as db:
        yield db


def test_faults_appear_by_themselves_as_status_and_top_list_them(tab, server, db, command):
    tab.goto(server.address)
    expect(tab.locator("#problems")).to_contain_text("Nothing is wrong")
    db.queues.pause("gpu")
    db.apply({"deploy": bucketlog.JobDefinition(command=["true"], limit=1)})
    db.commit(submit=[{"name": "deploy", "id": MARKUP}, {"name": "deploy"}, *[{"name": "spam"}] * 1000])
    expect(tab.locator(".problem .kind")).to_have_text(["paused queue", "held limit", "backlog"])
    expect(tab.locator(".problem").nth(1)).to_contain_text(MARKUP)
    expect(tab.locator(".problem").nth(2)).to_contain_text("flood-bot submitted most")

    listed = json.loads(subprocess.check_output([*command, "status", "--json"]))["problems"]
    shown = [
        tab.locator("#problems").inner_text(),
        *(subprocess.check_output([*command, it], text=True) for it in ("status", "top")),
    ]
    assert len(listed) == 3
    assert all(it["message"].partition(" The oldest")[0] in text for it in listed for text in shown)

    tab.get_by_role("link", name="Who did it").click()
    expect(tab.locator("main")).to_contain_text("flood-bot")
    tab.get_by_role("link", name="Jobs", exact=True).click()
    tab.get_by_label("Name", exact=True).fill("deploy")
    commit = db.put("a", 1).commit
    expect(tab.locator("#stamp")).to_contain_text(f"commit {commit},")
    tab.get_by_role("button", name="Filter").click()  # what was typed has outlasted that update
    expect(tab.locator("#jobs tr")).to_have_count(3)

    place = urlsplit(tab.url)
    tab.goto(f"http://{place.netloc}/a-teammates-token/jobs?{place.query}")
    expect(tab.locator("#jobs tr")).to_have_count(3)


def test_an_open_page_says_when_the_bucket_or_the_command_is_gone(tab, server, store):
    tab.goto(server.address.replace("/health", "/records"))
    expect(tab.locator(".none")).to_have_text("No records.")
    store.set_faults([Fault("outage")])
    expect(tab.locator("#state")).to_contain_text("The bucket is unreachable")
    expect(tab.locator(".none")).to_have_count(0)
    store.clear_faults()
    expect(tab.locator(".none")).to_have_text("No records.")
    server.terminate()
    assert server.wait(60) == 0
    expect(tab.locator("#lost")).to_be_visible()


def test_without_the_extra_only_this_command_fails_and_says_what_to_install(command):
    code = "import sys; sys.modules.update(aiohttp=None, jinja2=None, numpy=None); import bucketlog.cli as c; c.main()"
    bare = [sys.executable, "-c", code, *command[3:]]
    subprocess.run([*bare, "status"], check=True, capture_output=True)
    refused = subprocess.run([*bare, "ui"], capture_output=True, text=True, timeout=60)
    assert refused.returncode == 1 and "[ui]" in refused.stderr and "Traceback" not in refused.stderr
