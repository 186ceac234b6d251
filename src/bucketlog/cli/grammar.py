"""Every command and option. Parsing, help and completion are all made from these tables."""

from bucketlog.cli.options import Command, Option, address, byte_rate, count, positive_seconds, seconds, span

GLOBAL_OPTIONS = [
    Option("-C --directory DIR", "use the checkout in or above DIR [BUCKETLOG_DIR]"),
    Option("--timeout SECONDS", "how long to wait for the bucket; 30 [BUCKETLOG_TIMEOUT]", type=positive_seconds),
    Option("--json", "print JSON, and errors as JSON on standard error"),
    Option("-q --quiet", "print only results and errors", excludes="volume"),
    Option("-v --verbose", "also log each failed request", excludes="volume"),
]

_JOB_STATES = ["pending", "running", "done", "failed", "lost", "cancelled"]
_KEY = Option("KEY", "any text; put -- before a key that starts with a dash")
_PREFIX = Option("[PREFIX]", "only the keys that start with this", default="")
_URL = Option("URL", "s3://bucket/prefix")
_JOB_ID = Option("ID", "the job's id")
_SCHEDULE = Option("NAME", "the scheduled job's name")
_CONFIG = Option("--config FILE", "in place of the workspace's bucketlog.toml")
_MESSAGE = Option("-m --message TEXT", "say why, for the log", default="")
_OFFLINE = Option("--offline", "read the local copy as it is, without asking the bucket", excludes="time")
_IF_VERSION = Option("--if-version N", "only if the record has this version", type=count, excludes="condition")
_TTL = Option("--ttl SECONDS", "how long the lease outlives a holder that vanishes; 30", type=seconds, default=30.0)
_METRICS = Option("--metrics [HOST:]PORT", "serve Prometheus metrics; on loopback unless HOST is given", type=address)
_YES = Option("-y --yes", "do not ask first")
_DRY_RUN = Option("--dry-run", "say what would be done, and change nothing")

_CHECKOUTS = [
    Command("init", "checkouts.init", "Create a store, and make this folder a checkout of it", _URL),
    Command(
        "join",
        "checkouts.join",
        "Make this folder a checkout of a store; run again, it resumes",
        _URL,
        Option("--set-aside", "move local records that the log lacks to .bucketlog.aside-N, instead of refusing"),
        Option("--limit-download RATE", "bytes a second, such as 20M", type=byte_rate),
    ),
    Command(
        "sync",
        "checkouts.sync",
        "Catch up once",
        Option("--to COMMIT", "wait, up to the timeout, until this commit has arrived", type=count),
    ),
    Command("follow", "services.follow", "Keep up with the log until stopped", _METRICS),
    Command("status", "checkouts.status", "Show this checkout's position and health", _OFFLINE),
    Command(
        "top",
        "top.top",
        "Show commits, leases, jobs and errors, live",
        Option("--interval SECONDS", "between refreshes; 1", type=positive_seconds, default=1.0),
        Option("--once", "print one screen and end, as it does without a terminal"),
    ),
]

_RECORDS = [
    Command(
        "get",
        "reads.get",
        "Print a record's value; exit 3 if it is absent",
        _KEY,
        _OFFLINE,
        Option("--at COMMIT", "as it was at this commit", type=count, excludes="time"),
        Option("-r --raw", "print a string without its quotes"),
    ),
    Command(
        "scan",
        "reads.scan",
        "Print records in key order",
        _PREFIX,
        Option("--start KEY", "from this key"),
        Option("--end KEY", "up to, but not including, this key"),
        Option("-n --limit N", "at most this many", type=count),
        Option("--reverse", "last key first"),
        Option("--keys", "print only the keys", excludes="shape"),
        Option("--count", "print only how many there are", excludes="shape"),
        _OFFLINE,
    ),
    Command(
        "put",
        "writes.put",
        "Write a record",
        _KEY,
        Option("VALUE", "a JSON document, or - to read it from standard input"),
        _IF_VERSION,
        Option("--if-absent", "only if there is no such record", excludes="condition"),
        Option("-s --string", "store VALUE as a string, instead of reading it as JSON"),
        _MESSAGE,
        example="""bucketlog put builds/api/17 '{"ok": true}'""",
    ),
    Command(
        "del",
        "writes.delete",
        "Delete a record, or every record with a prefix",
        _KEY,
        _IF_VERSION,
        Option("--prefix", "delete every key that starts with KEY, in one commit", excludes="condition"),
        _MESSAGE,
    ),
    Command(
        "txn",
        "writes.txn",
        "Make one atomic commit from a document on standard input",
        _MESSAGE,
        example="""echo '{"expect": {"a": 0}, "put": {"a": 1}, "delete": ["b"], "add": {"n": 1}}' | bucketlog txn""",
    ),
    Command(
        "outcome",
        "writes.outcome",
        "Settle a write whose outcome was unknown",
        Option("ID", "from the write's error message"),
    ),
]

_FILES = [
    Command(
        "import",
        "files.import_file",
        "Write every record of a file in one commit",
        Option("FILE", "JSON Lines, CSV or TSV; gzip or plain; - is standard input"),
        Option("--format FORMAT", "jsonl, csv or tsv, if the file does not tell", choices=["jsonl", "csv", "tsv"]),
        Option("--key FIELD", 'the column or field that holds the keys; not for lines of {"key", "value"}'),
        Option("--prefix PREFIX", "put this before every key", default=""),
        Option("--encoding NAME", "the file's encoding if it is not UTF-8, such as cp1252 or utf-16"),
        Option(
            "--quoting STYLE", "none if quotes are just text, double if they enclose cells", choices=["none", "double"]
        ),
        Option(
            "--duplicates WAY",
            "refuse a repeated key (the default), or keep the last",
            choices=["refuse", "last"],
            default="refuse",
        ),
        Option(
            "--type COLUMN=TYPE",
            "read a CSV column as int, float, number, bool or json; may be repeated",
            action="append",
        ),
        _MESSAGE,
        example="bucketlog import people.csv --key email --type age=int",
    ),
    Command(
        "export",
        "files.export",
        "Print records as JSON Lines that `import` reads",
        _PREFIX,
        Option("-o --output FILE", "write this file instead, whole or not at all; gzipped if it ends in .gz"),
        _OFFLINE,
    ),
]

_HISTORY = [
    Command(
        "log",
        "history.log",
        "List commits, newest first",
        Option("[PREFIX]", "only the commits that changed a key that starts with this"),
        Option("--key KEY", "only the commits that changed this key, with its values"),
        Option("-n --limit N", "at most this many; 20 on a terminal", type=count),
        Option("--from COMMIT", "from this commit on, oldest first", type=count, dest="first", excludes="start"),
        Option("--after COMMIT", "from the commit after this one, oldest first", type=count, excludes="start"),
        Option("--reverse", "oldest first"),
        Option("--system", "also the commits that touch only leases and jobs"),
    ),
    Command(
        "watch",
        "history.watch",
        "Print changes as they are committed",
        _PREFIX,
        Option("--from COMMIT", "start with this commit's changes", type=count, dest="first", excludes="start"),
        Option("--after COMMIT", "resume: start with the commit after this one", type=count, excludes="start"),
        Option("--to COMMIT", "end after this commit", type=count),
    ),
]

_WORK = [
    Command(
        "lock",
        "leases.lock",
        "Run a command under a lease",
        Option("NAME", "the lease's name"),
        _TTL,
        Option("-n --no-wait", "exit 5 at once if the lease is held", excludes="wait"),
        Option("-w --wait SECONDS", "wait at most this long, instead of for ever", type=seconds, excludes="wait"),
        Option("-E --held-exit-code CODE", "exit with this instead of 5", type=count),
        example="bucketlog lock deploy -w 60 -- ./deploy.sh production",
    ),
    Command("leases", "leases.leases", "List the leases that are held"),
    Command(
        "job submit",
        "jobs.submit",
        "Submit a job",
        Option("NAME", "a job that bucketlog.toml, or some runner, defines"),
        Option("--id ID", "the same id is the same job, however often it is submitted"),
        Option("--args JSON", "given to the job as BUCKETLOG_JOB_ARGS"),
        Option("--queue QUEUE", "in place of the definition's"),
        Option("--priority N", "in place of the definition's; higher runs first", type=int),
        Option("--delay SECONDS", "do not start it sooner", type=seconds, default=0),
        example="""bucketlog job submit reindex --id reindex-2027-01 --args '{"shard": 3}'""",
    ),
    Command(
        "job list",
        "jobs.list_jobs",
        "List jobs, oldest first",
        Option("--state STATE", f"one of {', '.join(_JOB_STATES)}", choices=_JOB_STATES),
        Option("--name NAME", "only the jobs of this name"),
        Option("-n --limit N", "only the newest N", type=count),
    ),
    Command("job show", "jobs.show", "Show a job and its attempts", _JOB_ID),
    Command(
        "job wait",
        "jobs.wait",
        "Wait until a job has ended; exit 0 only if it is done",
        _JOB_ID,
        Option("-w --wait SECONDS", "exit 11 if it has not ended after this long", type=seconds),
    ),
    Command("job retry", "jobs.retry", "Make a failed, lost or cancelled job pending again", _JOB_ID),
    Command("job cancel", "jobs.cancel", "End a pending or running job", _JOB_ID),
    Command("schedule list", "schedules.list_schedules", "List the store's schedules, with their next slots"),
    Command(
        "schedule apply",
        "schedules.apply",
        "Give the store the schedules in bucketlog.toml, from now on",
        Option("[NAME]", "only this job's; it is removed if the file has none"),
        _CONFIG,
        Option("--prune", "also remove the schedules of jobs that the file does not define"),
        _DRY_RUN,
    ),
    Command("schedule pause", "schedules.pause", "Submit none of a schedule's slots", _SCHEDULE, _DRY_RUN),
    Command("schedule resume", "schedules.resume", "Go on from a paused schedule's next slot", _SCHEDULE, _DRY_RUN),
    Command(
        "work",
        "services.work",
        "Run the jobs that bucketlog.toml defines",
        Option("--until-idle", "end when no job is pending or running anywhere"),
        _TTL,
        Option("-j --concurrency N", "jobs at once; 1", type=count, default=1),
        Option("--queue QUEUE", 'take work from this queue instead of "default"; may be repeated', action="append"),
        _CONFIG,
        _METRICS,
    ),
]

_UPKEEP = [
    Command(
        "snapshot",
        "upkeep.snapshot",
        "Publish a snapshot now",
        Option("--full", "upload every part afresh, which replaces a damaged one"),
    ),
    Command(
        "gc",
        "upkeep.collect",
        "Delete the objects that the kept history does not need",
        _DRY_RUN,
        Option("--keep-history TIME", "keep this much history, such as 7d, instead of the store's setting", type=span),
        Option("--remember", "make --keep-history the store's setting"),
        _YES,
    ),
    Command(
        "verify",
        "upkeep.verify",
        "Check the local copy against the log, and repair it",
        Option("--bucket", "download and check every object in the bucket instead"),
    ),
    Command(
        "rewind",
        "upkeep.rewind",
        "Put every record back as it was at a commit, for everyone",
        Option("--to COMMIT", "the commit to go back to", type=count, required=True),
        _MESSAGE,
        _YES,
    ),
    Command(
        "recover",
        "upkeep.recover",
        "Restart the log from this checkout, after the bucket lost or rolled back its head",
        _DRY_RUN,
        _MESSAGE,
        _YES,
    ),
    Command(
        "doctor",
        "doctor.doctor",
        "Explain what is wrong between this machine and the bucket",
        Option("[URL]", "s3://bucket/prefix; this checkout's store unless given"),
    ),
    Command(
        "completion",
        "completion.completion",
        "Print a shell's completion script",
        Option("SHELL", "bash, zsh or fish", choices=["bash", "zsh", "fish"]),
        example="source <(bucketlog completion bash)",
    ),
]

GROUPS = {
    "Checkouts": _CHECKOUTS,
    "Records": _RECORDS + _FILES,
    "History": _HISTORY,
    "Leases and jobs": _WORK,
    "Upkeep": _UPKEEP,
}
COMMANDS = {command.name: command for group in GROUPS.values() for command in group}
