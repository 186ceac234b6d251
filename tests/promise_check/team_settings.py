"""The store's channels, rules and jobs, as the clients use them and the judge assumes them."""

import json
import sys

TEAMS = [f"teams/t{number}/" for number in range(8)]
MOST_PRIORITY, MOST_LABELS = 3, 3
BUILDS_AT_ONCE, SLOTS = 3, 2
HOOKED = "build", "check"
TRIGGERING = TEAMS[1]
VANDAL, BROKEN = "vandal", "broken"  # authors
FREEZES = [{"prefix": TEAMS[0]}, {"prefix": f"{TEAMS[2]}issues/"}, {"prefix": "out/"}, {"author": VANDAL}]
SCHEMA = {"properties": {"priority": {"maximum": MOST_PRIORITY}, "labels": {"maxItems": MOST_LABELS}}}


def define(path, folder):
    command = json.dumps([sys.executable, "-m", "promise_check.team_client", "job", str(folder)])
    schemas = "".join(f'"{team}issues/".schema = "issue.json"\n' for team in TEAMS)
    (path / "issue.json").write_text(json.dumps(SCHEMA))
    (path / "bucketlog.toml").write_text(f"""
[channels.teams]
prefixes = ["teams/*/", "flags/"]

[prefixes]
{schemas}
[triggers.changes]
prefix = "{TRIGGERING}"
job = "index"

[jobs]
build = {{ command = {command}, on_failure = "notify", attempts = 2, limit = {BUILDS_AT_ONCE}, writes = ["out/"] }}
check = {{ command = {command}, on_failure = "notify", retries = 2, backoff = 1 }}
notify = {{ command = {command} }}
index = {{ command = {command} }}
""")
