"""A signal ends a command at any moment, and what the command then says of its write is true."""

import json
import signal
import subprocess
import sys

import pytest
from support.shell import PATIENCE_S

from bucketlog_lab.store import Fault


def interrupt_at_its_swap(cli, store, url, fault, *words, number=signal.SIGINT, skip=0):
    store.set_faults([Fault(fault, method="PUT", prefix=f"{url}/head", count=1, skip=skip)])
    command = cli.start("--json", *words)
    store.wait_until_held()
    command.send_signal(number)
    error = json.loads(command.communicate(timeout=PATIENCE_S)[1].splitlines()[-1])
    assert command.returncode == 128 + number
    return error["ids"]


@pytest.mark.parametrize("write", ["rewind", "import"])
def test_an_interrupted_reset_names_its_id(cli, teammate, store, url, write):
    teammate.put("a", 1)
    lines = (json.dumps({"key": f"bulk/{n}", "value": "x" * 1000}) for n in range(2000))
    (cli.folder / "large.jsonl").write_text("\n".join(lines))
    words = ["rewind", "--to", "0", "--yes"] if write == "rewind" else ["import", "large.jsonl"]
    [id] = interrupt_at_its_swap(cli, store, url, "hold_reply", *words)
    store.release()
    assert cli.json("outcome", id)["commit"] == 2


def test_an_interrupted_recovery_names_its_id(cli, store, url):
    cli("put", "a", "1")
    store.delete(f"{url}/head")
    [id] = interrupt_at_its_swap(cli, store, url, "hold_reply", "recover", "--yes")
    store.release()
    assert cli.json("outcome", id)["commit"] == cli.json("status")["commit"] > 10**9


def test_a_hangup_names_the_write_too(cli, store, url):
    [id] = interrupt_at_its_swap(cli, store, url, "hold_reply", "put", "a", "1", number=signal.SIGHUP)
    store.release()
    assert cli.json("outcome", id)["saved"]


SIGNAL_AS_IT_IS_DECIDED = """
import os, signal, sys
from bucketlog.cli import main
from bucketlog.protocol.frames import Frame

decision_on = Frame.decision_on

def signalling(frame, *arguments):
    os.kill(os.getpid(), signal.SIGTERM)
    return decision_on(frame, *arguments)

Frame.decision_on = signalling
sys.argv[1:] = ["--json", "put", "a", "1"]
main()
"""


def test_a_signal_as_the_reply_arrives_does_not_hide_the_saved_write(cli):
    command = [sys.executable, "-c", SIGNAL_AS_IT_IS_DECIDED]
    done = subprocess.run(command, cwd=cli.folder, capture_output=True, timeout=PATIENCE_S)
    error = json.loads(done.stderr)
    assert done.returncode == 143 and "saved first, as commit 1" in error["message"]
    assert [cli.json("outcome", id)["commit"] for id in error["ids"]] == [1]


SIGNAL_TO_ANOTHER_THREAD = """
import signal, sys, threading, time
from bucketlog.cli import main

def send():
    while signal.getsignal(signal.SIGTERM) is signal.SIG_DFL:
        time.sleep(0.01)
    time.sleep(1)  # by now it is nearly always reading, and the signal must end it wherever it is
    signal.pthread_kill(threading.get_ident(), signal.SIGINT)

threading.Thread(target=send, daemon=True).start()
sys.argv[1:] = ["txn"]
main()
"""


def test_a_signal_that_does_not_wake_the_main_thread_still_ends_a_wait_for_input(cli):
    command = cli.start(command=[sys.executable, "-c", SIGNAL_TO_ANOTHER_THREAD], stdin=subprocess.PIPE)
    assert command.wait(PATIENCE_S) == 130


INTERRUPTED_CALL = """
import bucketlog

with bucketlog.open() as db:
    handle = db.write()
    try:
        handle.put("a", "old")
    except KeyboardInterrupt:
        db.put("a", "new")
        print(handle.settle().saved)
"""


@pytest.mark.parametrize(("fault", "told"), [("hold", b"False\n"), ("hold_reply", b"True\n")])
def test_an_interrupted_blocking_call_names_its_write(cli, teammate, store, url, fault, told):
    store.set_faults([Fault(fault, method="PUT", prefix=f"{url}/head", count=1)])
    script = cli.start(command=[sys.executable, "-c", INTERRUPTED_CALL])
    store.wait_until_held()
    script.send_signal(signal.SIGINT)
    assert script.communicate(timeout=PATIENCE_S)[0] == told
    store.release()
    assert teammate.get("a").value == "new"
