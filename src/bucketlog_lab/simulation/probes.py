"""Counts the rare paths that leave no trace in the bucket, so that a run shows what it did and did not test."""

from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from typing import Any
from unittest import mock

from bucketlog.checkout.checkout import Checkout
from bucketlog.checkout.contention import PlaceInQueue
from bucketlog.jobs.runner.chores import Chores
from bucketlog.jobs.runner.runner import Runner
from bucketlog.local import compaction as tidy
from bucketlog.local import kept_runs, on_demand_stage
from bucketlog.local import staging as stage
from bucketlog.local.copy import LocalCopy
from bucketlog.local.on_demand_stage import OnDemandStage
from bucketlog.local.remote_attachments import RemoteAttachment
from bucketlog.local.remote_manifest import RemoteManifest
from bucketlog.local.shared_tables import SharedTables
from bucketlog.local.thin import ThinTail
from bucketlog.local.thin_view import Elsewhere, ThinView
from bucketlog.protocol.answers import Answer
from bucketlog.protocol.forejudge import Findings, Forejudgement
from bucketlog.protocol.head_read import HeadRead
from bucketlog.protocol.sealed_names import Seal
from bucketlog.replica.fetcher import Collected
from bucketlog.replica.log import Log
from bucketlog.replica.narrow_follower import SectionFollower
from bucketlog.replica.recent_keys import RecentKeys
from bucketlog.stored_log.ranges import RangeReader
from bucketlog.stored_log.shared_objects import SharedObjects
from bucketlog.writer.call.pending import PendingWrites
from bucketlog.writer.policy.machine import Machine
from bucketlog.writer.round.old_records import OldRecords
from bucketlog.writer.round.read_ahead import ReadAhead

_CALLS = {
    "job: next claim sought": (Runner, "_prepare_next"),
    "job: holds left to the chore": (Chores, "undo_holds"),
    "local: run written": (tidy, "run_of"),
    "local: runs merged": (tidy, "merged_run"),
    "local: folded": (tidy, "fold"),
    "local: neighbour's tables taken": (SharedTables, "_take"),
    "local: layer laid on": (stage.StagedCopy, "overlay"),
    "local: restored": (stage.StagedCopy, "publish"),
    "local: damage found": (Checkout, "note_damage"),
    "narrow: thin rounds stored": (ThinTail, "extend"),
    "narrow: read": (ThinView, "of"),
    "narrow: gap": (SectionFollower, "_cross_gap"),
    "narrow: log read": (SectionFollower, "_frames"),
    "narrow: key read elsewhere": (Elsewhere, "find"),
    "narrow: frame read for a key": (RecentKeys, "_frame"),
    "narrow: frame sought in a segment": (RecentKeys, "_sealed"),
    "narrow: write posted": (Machine, "step_narrowly"),
    "narrow: taken from the mirror": (SectionFollower, "take_mirrored"),
    "narrow: view widened": (Log, "_widen"),
    "narrow: moved to a snapshot": (on_demand_stage, "run_of_users_kept"),
    "narrow: watched": (LocalCopy, "thin_after"),
    "on demand: fetched": (RangeReader, "fetch_missed"),
    "on demand: attachment fetched": (RemoteAttachment, "store"),
    "on demand: snapshot taken up": (OnDemandStage, "publish"),
    "on demand: kept changes sorted": (kept_runs, "_kept_changes"),
    "on demand: kept runs merged": (kept_runs, "kept_streams"),
    "on demand: manifest fetched late": (RemoteManifest, "store"),
    "on demand: layers laid on its runs": (OnDemandStage, "_build_on"),
    "on demand: base passed by the log": (on_demand_stage, "run_of_kept"),
    "on demand: kept records folded": (kept_runs, "without_deletions"),
    "on demand: collected under a view": (Collected, "__init__"),
    "on demand: write held back": (OldRecords, "fetch"),
    "poll: aimed by a glance": (HeadRead, "aim_by"),
    "poll: part of a segment read": (SharedObjects, "read_range"),
    "write: answered ahead of the copy": (Answer, "decision"),
    "write: judged ahead": (Forejudgement, "remainder"),
    "write: judged ahead by another": (Findings, "decode"),
    "write: records kept": (ReadAhead, "advance"),
    "write: sealed name read": (Seal, "open"),
    "write: transaction queued": (PlaceInQueue, "take"),
}


@contextmanager
def counting(reached: Counter[str]) -> Iterator[None]:
    def counted(name: str, real: Callable[..., Any]) -> Callable[..., Any]:
        def call(*args: Any, **kwargs: Any) -> Any:
            reached[name] += 1
            return real(*args, **kwargs)

        return call

    real_ready = PendingWrites.ready

    def ready(pending: PendingWrites, *args: Any) -> Any:
        ids = [(write, write.id) for write in pending.waiting() if write.id]
        writes = real_ready(pending, *args)
        reached.update("write: window expired" for write, id in ids if write.id != id)
        return writes

    with ExitStack() as patches:
        patches.enter_context(mock.patch.object(PendingWrites, "ready", ready))
        for name, (owner, function) in _CALLS.items():
            patches.enter_context(mock.patch.object(owner, function, counted(name, getattr(owner, function))))
        yield
