"""A holder's file stays while a program needs it, and one that cannot see the file is refused."""

import os
import subprocess
import sys

import pytest
from support.unlabelled_programs import ON_LINUX, cli, outcomes  # noqa: F401

from bucketlog.leases.fencing import holder_files

pytestmark = ON_LINUX

# Deleting the file stands in for a sandbox with folders of its own.
START = """
from bucketlog.leases.fencing import ancestry
from bucketlog.leases.fencing import holder_files
from bucketlog.leases.fencing import holder_limit
db = bucketlog.open()
path = lambda: holder_files.read_listing(ancestry.own_id()).path

def orphan(first=":"):
    late = f"while [ -e /proc/{os.getpid()}/fd/0 ]; do sleep 0.05; done; {first}; exec {shlex.join(PUT)}"
    posix.system(shlex.join([*CLEARED, "setsid", "sh", "-c", late]) + " &")
"""
BECOMES_A_HOLDER = """
import contextvars
if sys.argv[1:] == ["work"]:
    with db, db.lease("own"): pass
    os.close(2); os.open(os.devnull, os.O_WRONLY)
    while os.path.exists(f"/proc/{os.environ['SCRIPT']}/fd/0"): os.system("sleep 0.05")
    put()
else:
    with db.lease("x"):
        os.environ["SCRIPT"] = str(os.getpid())
        contextvars.Context().run(subprocess.Popen, [*PUT[:2], "work"], stderr=subprocess.PIPE).stderr.read()
    db.close()
    while holder_limit.limit_for(ancestry.own_id()) in holder_limit.others_limits(): pass  # its renewer is ending
"""
OLDER_THAN_THE_BLOCK = """
with db.lease("earlier"):
    pass
server = subprocess.Popen([*PUT[:2], "serve"], stdin=subprocess.PIPE)
with lost_block():
    os.unlink(path())
    server.communicate(os.linesep.encode())
"""
PROGRAMS = {
    "in a lost block": ("with lost_block(): os.unlink(path()); unlabelled()", "refused"),
    "after a loss": ("with lost_block(): pass\nos.unlink(path()); unlabelled()", "refused"),
    "an orphan of a lost block": ("with lost_block(): orphan(f'rm {path()}')", "refused"),
    "its file was emptied": ("with lost_block(): orphan(f': > {path()}')", "refused"),
    "its holder ended well": ("with db.lease('x'): orphan()", "saved"),
    "it became a holder before its own ended well": (BECOMES_A_HOLDER, "saved"),
    "labelled": ("with db.lease('x'): os.unlink(path()); subprocess.run(PUT)", "saved"),
    "unfenced": ("with lost_block(), db.unfenced(): os.unlink(path()); subprocess.run(PUT)", "saved"),
    "after a release": ("with db.lease('x'): pass\nos.unlink(path()); unlabelled()", "refused"),
    "an orphan from after a release": ("with db.lease('x'): pass\norphan()", "saved"),
    "at exit, after a release": ("import atexit; atexit.register(unlabelled)\nwith db, db.lease('x'): pass", "saved"),
    "at exit, after a loss": ("import atexit; atexit.register(unlabelled)\nwith lost_block(): pass", "refused"),
    "older than the lost block": (OLDER_THAN_THE_BLOCK, "refused"),
}


@pytest.mark.parametrize("name", PROGRAMS)
def test_a_program_of_a_holder_needs_its_file(outcomes, name):  # noqa: F811
    main, outcome = PROGRAMS[name]
    assert outcomes(main, START) == [outcome]


def test_a_dead_holders_file_stays_for_its_orphans_however_many_holders_follow(tmp_path, monkeypatch):
    def die(holder, above):
        file = holder_files.HolderFile(holder, [holder_files.Above(above, [])])
        file.write(holder_files.LatestLoss("store", "x", 1))
        file.disown()
        os.utime(holder_files.read_listing(holder).path, (int(holder, 16),) * 2)

    monkeypatch.setattr(holder_files, "FOLDERS", [str(tmp_path)])
    monkeypatch.setattr(holder_files, "_MOST_FILES", 4)
    program = "from bucketlog.leases.fencing.holder_limit import set_limit; set_limit('b'); print(flush=True); input()"
    with subprocess.Popen([sys.executable, "-c", program], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as orphan:
        orphan.stdout.readline()
        for holder in ["a", "b", "c", *map(str, range(100, 110))]:
            die(holder, ["a"] if holder == "b" else [])
        orphan.communicate(b"\n")
    assert [holder for holder in "abc" if holder_files.read_listing(holder)] == ["a", "b"]
