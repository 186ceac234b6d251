"""Open bugs in which something is stored or shown without its protection."""

import base64

import pytest
from open_bugs import expect, open_bug

import bucketlog
from bucketlog import JobDefinition

PASSWORD = "hunter2-7f3a9c51"


@open_bug("leak-02")
@pytest.mark.parametrize("script", ["cat password", 'printf %s "$DB_PASSWORD" | base64'])
def test_a_secret_from_a_file_or_in_base64_is_masked(cli, monkeypatch, script):
    (cli.folder / "password").write_text(in_file := PASSWORD[::-1])
    monkeypatch.setenv("DB_PASSWORD", PASSWORD)
    with bucketlog.open(cli.folder) as db:
        db.jobs.submit("job", "one")
        db.work({"job": JobDefinition(command=["sh", "-c", script], share_output=True)}, until_idle=True)
        assert db.jobs.show("one").state == "done"
        text = "".join(part.text for part in db.jobs.logs("one"))
    expect(text.strip() not in (in_file, base64.b64encode(PASSWORD.encode()).decode()), "the secret was shared")


@open_bug("wrong-27")
def test_a_piped_export_passes_no_control_to_a_terminal(cli):
    cli("put", "k", "\x9b2J", "--string")
    expect("\x9b" not in cli("export").out, "the pipe got a C1 control")
