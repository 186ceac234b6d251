"""Each scenario at its small size, and one again with a bug planted in every process."""

import os
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest


def chaos(*arguments, **environ):
    command = [sys.executable, "-m", "bucketlog_lab", "chaos", *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True, env=os.environ | environ, timeout=900)
    return result.returncode, result.stdout + result.stderr


def counted(what, text):
    return sum(int(count.replace(",", "")) for count in re.findall(rf"([\d,]+) +{what}", text))


@pytest.fixture(scope="module")
def runs(tmp_path_factory):
    """They mostly wait, so they overlap."""
    with ThreadPoolExecutor(3) as pool:
        yield {
            name: pool.submit(chaos, name, "--out", tmp_path_factory.mktemp(name))
            for name in ("pause", "mixed", "throttle", "herd", "commands")
        }


def test_mixed(runs):
    status, text = runs["mixed"].result()
    assert status == 0, text
    for fault in "store fault", "store restarted", "kill, then an old disk", "kill, then an empty disk", "pause":
        assert counted(f"fault: {fault}", text), text
    assert counted("fault: cache deleted", text) and counted("fault: cache damaged", text), text
    assert "8 verified thoroughly, 0 needed repair" in text


def test_mirror(tmp_path):
    status, text = chaos("mirror", "--out", tmp_path)
    assert status == 0, text
    for harm in "lost", "unreachable", "wiped", "damaged", "rolled back":
        assert counted(f"fault: mirror {harm}", text), text


def test_on_demand(tmp_path):
    status, text = chaos("on-demand", "--out", tmp_path)
    assert status == 0, text
    for fault in "fetches meet missing", "fetches meet corrupt_body", "fetched pieces damaged":
        assert counted(f"fault: {fault}", text), text


def test_commands(runs):
    status, text = runs["commands"].result()
    assert status == 0, text
    assert counted("fault: none; handed off", text), text


def test_throttle(runs):
    status, text = runs["throttle"].result()
    assert status == 0, text
    assert counted("requests throttled", text) and counted("done", text), text


def test_herd(runs):
    status, text = runs["herd"].result()
    assert status == 0, text
    for what in "fault: kill", "objects collected", "leases held throughout", "NotRestored":
        assert counted(what, text), text


def test_pause(runs):
    status, text = runs["pause"].result()
    assert status == 0, text
    assert counted("leases taken over", text) == 6
    assert counted("writes of stopped holders that got LeaseLost", text) >= 15


def test_a_planted_bug_fails_a_run(tmp_path):
    (tmp_path / "sitecustomize.py").write_text(
        "from support.plants import PLANTS\nPLANTS['a_failed_restore_is_read_as_an_empty_store'].planted().start()\n"
    )
    path = os.pathsep.join([str(tmp_path), str(Path(__file__).parents[2])])
    status, text = chaos("herd", "--checkouts=8", "--seconds=1", "--out", tmp_path / "out", PYTHONPATH=path)
    assert status == 1
    assert "BROKEN, wrong read" in text


@pytest.mark.parametrize(
    ("arguments", "advice"),
    [
        (["load", "--hosts=2"], "give each one --endpoint"),
        (["load", "--run=a.b"], "only letters"),
        (["mixed", "--checkouts=1"], "at least 4"),
        (["report", "no-such-folder"], "No run was found"),
    ],
)
def test_bad_arguments_are_explained(arguments, advice):
    status, text = chaos(*arguments)
    assert status == 1
    assert advice in text
