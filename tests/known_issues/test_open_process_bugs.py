"""Open bugs that take real processes, signals or users."""

import time

from open_bugs import expect, open_bug

import bucketlog


@open_bug("final-02", always_shows=False)
def test_a_slow_credential_process_that_fails_is_reported_before_the_timeout(cli, tmp_path, monkeypatch):
    (tmp_path / "config").write_text("[default]\ncredential_process = sh -c 'sleep 1; exit 1'\n")
    monkeypatch.setenv("AWS_CONFIG_FILE", str(tmp_path / "config"))
    monkeypatch.delenv("AWS_ACCESS_KEY_ID")
    monkeypatch.delenv("AWS_SECRET_ACCESS_KEY")
    began_at = time.monotonic()
    cli("get", "k", "--timeout", "20", code=bucketlog.Unavailable.exit_code)
    expect(time.monotonic() - began_at < 15, "it was tried until the timeout")
