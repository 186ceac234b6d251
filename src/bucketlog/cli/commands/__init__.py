"""The commands' names, as `--help` lists them. Each one's options stand beside its handler, in the module named here.

A module is imported only when one of its commands is used, so no command pays for another's imports.
"""

from importlib import import_module
from typing import NamedTuple

from bucketlog.cli.options import Handler


class Command(NamedTuple):
    name: str
    place: str  # of its handler, as "module.function"
    help: str

    def handler(self) -> Handler:
        module, function = self.place.split(".")
        handler: Handler = getattr(import_module(f"{__name__}.{module}"), function)
        return handler


GROUPS = {
    "Checkouts": [
        Command("init", "checkouts.init", "Create a store, and make this folder a checkout of it"),
        Command("join", "checkouts.join", "Make this folder a checkout of a store; run again, it resumes"),
        Command("sync", "checkouts.sync", "Catch up once"),
        Command("follow", "services.follow", "Keep up with the log until stopped"),
        Command("serve", "serve.serve", "Answer programs in other languages, over JSON-RPC"),
        Command("status", "checkouts.status", "Show this checkout's position and health"),
        Command("top", "top.top", "Show commits, leases, jobs and errors, live"),
        Command("ui", "ui.ui", "Serve a page to look at the store, on this machine"),
    ],
    "Records": [
        Command("get", "reads.get", "Print a record's value (exit 3 if it is absent), or several"),
        Command("scan", "reads.scan", "Print records in key order, or filter, count and group them"),
        Command("ls", "reads.ls", "List the next level of names under a prefix, up to a slash"),
        Command("put", "writes.put", "Write a record"),
        Command("patch", "writes.patch", "Change some fields of a record"),
        Command("add", "writes.add", "Add to a number, and print the total"),
        Command("del", "writes.delete", "Delete a record, or every record with a prefix"),
        Command("txn", "writes.txn", "Make one atomic commit from a document on standard input"),
        Command("file put", "stored_files.put", "Store a file of any size under a key"),
        Command("file get", "stored_files.get", "Download a file (exit 3 if it is absent)"),
        Command("outcome", "writes.outcome", "Settle a write whose outcome was unknown"),
        Command("import", "files.import_file", "Write every record of a file in one commit"),
        Command("export", "files.export", "Print records as JSON Lines that `import` reads"),
    ],
    "History": [
        Command("log", "history.log", "List commits, newest first"),
        Command("show", "history.show", "Show a commit's changes, with each old value beside the new"),
        Command("watch", "history.watch", "Print changes as they are committed"),
        Command("revert", "history.revert", "Undo one commit, and keep the later ones"),
    ],
    "Leases and jobs": [
        Command("lock", "leases.lock", "Run a command under a lease"),
        Command("leases", "leases.leases", "List the leases that are held"),
        Command("job submit", "jobs.submit", "Submit a job"),
        Command("job list", "jobs.list_jobs", "List jobs, oldest first"),
        Command("job show", "jobs.show", "Show a job and its attempts"),
        Command("job logs", "jobs.logs", "Print or follow a job's output"),
        Command("job wait", "jobs.wait", "Wait until jobs have ended; exit 0 only if they are done"),
        Command("job watch", "jobs.watch", "Print jobs as they end"),
        Command("job retry", "jobs.retry", "Make failed, lost or cancelled jobs pending again"),
        Command("job cancel", "jobs.cancel", "End pending or running jobs"),
        Command(
            "apply",
            "schedules.apply_all",
            "Give the store the schedules, triggers, limits and other settings in bucketlog.toml",
        ),
        Command("job delete", "jobs.delete", "Remove an ended job, with its arguments and output"),
        Command("schedule list", "schedules.list_schedules", "List the store's schedules, with their next slots"),
        Command("schedule apply", "schedules.apply", "Give the store only the schedules in bucketlog.toml"),
        Command("schedule pause", "schedules.pause", "Submit none of a schedule's slots"),
        Command("schedule resume", "schedules.resume", "Go on from a paused schedule's next slot"),
        Command("trigger list", "schedules.list_triggers", "List the store's triggers, and which are due"),
        Command("work", "services.work", "Run the jobs that bucketlog.toml defines"),
        Command("runners", "runners.list_runners", "List the runners that are up"),
        Command("runner drain", "runners.drain", "Tell a runner to finish its jobs and exit"),
        Command("runner pause", "runners.pause_runner", "Let a machine's runners start no job, even after a restart"),
        Command("runner resume", "runners.resume_runner", "Let a paused or failing machine take jobs again"),
        Command("runner reload", "runners.reload", "Tell runners to read their bucketlog.toml again"),
        Command("queue list", "runners.list_queues", "List the queues, with their jobs and oldest waits"),
        Command("queue pause", "runners.pause", "Start none of a queue's jobs"),
        Command("queue resume", "runners.resume", "Let a paused queue's jobs start"),
    ],
    "Upkeep": [
        Command("snapshot", "upkeep.snapshot", "Publish a snapshot now"),
        Command("gc", "upkeep.collect", "Delete expired records, and objects that history does not need"),
        Command("budget", "upkeep.budget", "Set how many polls a second the store's machines may send together"),
        Command("mirror set", "mirror.set_mirror", "Have every checkout poll a copy of the log in S3 Express"),
        Command("mirror remove", "mirror.remove", "Stop using the mirror, and empty it"),
        Command("verify", "upkeep.verify", "Check the local copy against the log, and repair it"),
        Command("freeze", "freezes.freeze", "Refuse writes to records, under a prefix or by an author"),
        Command("unfreeze", "freezes.unfreeze", "End a freeze"),
        Command("rewind", "upkeep.rewind", "Put every record back as it was at a commit, for everyone"),
        Command("backup", "copies.backup", "Copy the store, with its history and jobs, to a place that takes no write"),
        Command("move", "copies.move", "Move the store to another place, and close this one"),
        Command("retire", "copies.retire", "Close the place that a failover left, and export what only it holds"),
        Command("endpoints", "copies.endpoints", "List or change the endpoints at which the store takes writes"),
        Command("recover", "copies.recover", "Restart the log from this checkout, after the bucket lost it"),
        Command("upgrade", "upgrade.upgrade", "Take the store to this release's format; older releases then stop"),
        Command("doctor", "doctor.doctor", "Explain what is wrong between this machine and the bucket"),
        Command("completion", "completion.completion", "Print a shell's completion script"),
    ],
}
COMMANDS = {command.name: command for group in GROUPS.values() for command in group}
