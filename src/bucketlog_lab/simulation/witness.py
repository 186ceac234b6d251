"""Watches every version of `head` as it lands.

It records the log for the checker, counts the rare paths, and sees to it that nothing `head` needs is missing,
nothing is forgotten before its time or left behind by a copy, and no job's output is logged.
"""

import json
from collections import defaultdict
from functools import partial

from bucketlog.history.messages import message_and_job
from bucketlog.jobs.ledger import ledger
from bucketlog.jobs.ledger.keys import JOB
from bucketlog.jobs.output.output import prefix_of
from bucketlog.leases.grants import lease_key
from bucketlog.protocol import names
from bucketlog.protocol.encoding import ENVELOPE_BYTES, Kind, kind_of
from bucketlog.protocol.frames import Frame, Verdict, attachment_payload
from bucketlog.protocol.head import Head, HeadBytes
from bucketlog.protocol.manifest import decode_manifest
from bucketlog.protocol.places import OVERTAKEN, RECOVERING_NOTICE, STOP_NOTICE, Forward, forward_in, handover_in
from bucketlog.protocol.records import SYSTEM, WRITE_RULES_KEY
from bucketlog.stored_log.recovery_claims import claim_of
from bucketlog_lab.checker.events import Logged, Troubled
from bucketlog_lab.checker.history import EXPIRY
from bucketlog_lab.simulation.bucket import VirtualBucket
from bucketlog_lab.simulation.client import SECRET, Stage
from bucketlog_lab.simulation.loop import running_loop, true_time
from bucketlog_lab.simulation.relocation import BACKUP, COPY, FOREIGN, PLACES
from bucketlog_lab.simulation.rules import for_the_checker
from bucketlog_lab.simulation.sections import check_sections
from bucketlog_lab.simulation.snapshot_audit import SnapshotAudit, pieces_named

_GRANTS = lease_key("")
_RAISED = b"ValueError: "  # and a message, which may have been masked


class Witness:
    def __init__(self, stage: Stage) -> None:
        self._stage = stage
        self._bucket = stage.world.bucket  # the place that is live, or was last
        self._closed_at: float | None = None
        for place in map(self._bucket.place, (*PLACES, BACKUP, COPY)):
            place.on_write, place.on_delete = partial(self._on_write, place), partial(self._on_delete, place)
        self._backed_up: dict[str, set[str]] = {}  # what each backup needs
        self._forwards: dict[str, Forward | None] = {}  # the last at each place, until it opens again
        self._head: Head | None = None
        self._head_before: Head | None = None
        self._rival: Head | None = None  # with a second round of one number, which only MinIO accepts
        self._unclaimed: dict[bytes, bytes] = {}  # each recovery's `head`, by the claim that would make it count
        self._parts: dict[str, list[str]] = {}  # by manifest
        self._attachments: dict[int, list[str]] = {}  # by round
        self._pieces: dict[int, set[str]] = {}  # of the files that each round writes
        self._needed: set[str] = set()
        self._snapshots = SnapshotAudit(stage)
        self._slots: set[str] = set()  # the ids of scheduled jobs
        self._outputs: dict[str, tuple[int, bytes]] = {}  # by key: the commit that called it shared, and its bytes

    def _on_delete(self, place: VirtualBucket, key: str) -> None:
        self._stage.reached[f"deleted: {_folder(key)}"] += 1
        if key.endswith(FOREIGN):
            self._stage.fail("foreign object deleted", f"bucketlog did not write {key}")
        needed = self._needed if place is self._bucket else self._backed_up.get(place.url, ())
        if key in needed and not self._stage.is_bucket_lost:
            self._stage.fail("live object deleted", f"head needs {key}")

    def _on_write(self, place: VirtualBucket, key: str, body: bytes) -> None:
        if key != names.HEAD:
            self._stage.reached[f"written: {_folder(key)}"] += 1
            if key.startswith("output/") and SECRET.encode() in body:
                self._stage.fail("secret shared", f"{key} holds the value of a secret variable")
            if key.startswith(names.FILES):
                self._stage.pieces[key] = place.objects[key]
            self._log_rival_if_it_wins(place, key, body)
            if names.RECOVERY_CLAIM.fullmatch(key) and (counted := self._unclaimed.pop(body, None)):
                self._on_head(place, counted)
        elif kind_of(body) == Kind.FRONT and _is_recovery(body):  # the checker objects if it is shown before it counts
            self._unclaimed[claim_of(HeadBytes(body).header.position)] = body
        elif self._unclaimed and body.startswith(STOP_NOTICE) and OVERTAKEN.encode() in body:
            self._stage.reached["recovery overtaken"] += 1
        else:
            self._on_head(place, body)

    def _on_head(self, place: VirtualBucket, body: bytes) -> None:
        if self._is_next_head(place, body) and not self._is_rival(head := HeadBytes(body).whole()):
            self._log_round(place, head)

    def _log_round(self, place: VirtualBucket, head: Head) -> None:
        before = self._head_before = self._head
        self._head, self._stage.round = head, head.position.round
        self._stage.is_turn = bool(head.combining.guest)
        if before is None:
            return
        frame = head.frames[-1]
        if frame.follows(before.position):  # MinIO lets a swap make a deleted `head` again, and then nothing is lost
            self._stage.is_bucket_lost = False
        verdicts = [Verdict(verdict).name.lower() for verdict in frame.verdicts()]
        self._stage.note(
            f"round {frame.round}, commit {frame.commit}: {verdicts}, combiner {head.combining.combiner!r}"
        )
        self._stage.reached.update(f"verdict: {verdict}" for verdict in verdicts)
        self._count_changes(before, head)
        self._attachments[frame.round] = frame.attachment_keys()
        self._note_files(place, head, frame)
        self._needed = self._require_objects(place, head)
        self._require_history(before, head)
        if head.sections_end:
            check_sections(self._stage, place, before.position, head)
        if frame.is_reset:
            self._record_reset(before, head, frame)
        else:
            self._record_commits(head, frame)

    def _is_rival(self, head: Head) -> bool:
        """It is left out of the log, so the checker objects if its writes are called saved, or are read."""
        stage, last = self._stage, self._head
        is_rival = bool(
            self._bucket.is_like_minio and stage.is_bucket_lost and last and head.position.round <= last.position.round
        )
        if self._rival and not _is_recovery(head.encode()):
            stage.fail("built on a rival", f"round {head.position.round} follows a round that had lost")
        self._rival = head if is_rival else None
        stage.reached.update(["rival made"] * is_rival)
        return is_rival

    def _log_rival_if_it_wins(self, place: VirtualBucket, key: str, body: bytes) -> None:
        """The round that stores the spare is the log's, even if its swap came second."""
        rival, before, events = self._rival, self._head_before, self._stage.events
        if rival and before and key == names.spare_after(before.position) and rival.position.chain in body:
            self._stage.reached["rival won"] += 1
            events[:] = [it for it in events if not (isinstance(it, Logged) and it.commit > before.position.commit)]
            self._head, self._rival = before, None
            self._log_round(place, rival)

    def _is_next_head(self, place: VirtualBucket, body: bytes) -> bool:
        """False for a backup's and a closed place's. At most one place may take rounds."""
        stage, kind, is_open = self._stage, kind_of(body), self._closed_at is None
        if kind == Kind.CLOSED and self._is_shed(place, body):
            stage.reached["handover shed"] += 1
        elif kind == Kind.CLOSED:
            self._forwards[place.url], self._backed_up[place.url] = forward_in(body), set()
            self._closed_at, last = self._closed_at or true_time(), handover_in(body).head
            is_recovery = not (last or is_open)  # of a move that did not finish
            due = self._head and self._head.without_sections().encode()
            if not is_recovery and (place is not self._bucket or last != due):
                stage.fail("move lost a round", f"{place.url} was closed with a head that is not the last")
        elif body.startswith(RECOVERING_NOTICE) and stage.is_bucket_lost:
            stage.reached["recovery's notice"] += 1
        elif body.startswith(STOP_NOTICE) and self._rival:
            stage.reached["rival stopped"] += 1
        elif kind == Kind.BACKUP and place is not self._bucket:
            self._backed_up[place.url] = set()
            if len(body) > ENVELOPE_BYTES:
                self._backed_up[place.url] = self._require_objects(place, HeadBytes(body).whole())
                self._require_outputs(place, body)
                stage.reached["backed up"] += 1
        elif kind == Kind.FRONT and (is_open == (place is self._bucket) or (not is_open and _is_recovery(body))):
            if self._closed_at is not None:
                stage.events.append(Troubled(began=self._closed_at, at=true_time()))
                self._backed_up[place.url] = self._backed_up[self._bucket.url] = set()
                self._require_outputs(place, body)
            self._bucket, self._closed_at, self._forwards[place.url] = place, None, None
            return True
        else:
            stage.fail("two live stores", f"{place.url} took a head while the store was at {self._bucket.url}")
        return False

    def _is_shed(self, place: VirtualBucket, body: bytes) -> bool:
        """The same forwarding address without its handover, once the store has gone on from there."""
        forward = forward_in(body)
        has_gone_on = forward and self._head and self._head.position.round > forward.round
        return bool(has_gone_on) and forward == self._forwards.get(place.url) and not handover_in(body).head

    def _count_changes(self, before: Head, head: Head) -> None:
        old, new, reached = before.index, head.index, self._stage.reached
        happened = {
            "floor raised": new.floor > old.floor,
            "history dropped": new.first_round > old.first_round and bool(new.segments),
            "snapshot listed": new.snapshots[-1] != old.snapshots[-1],
            "segments merged": new.first_round == old.first_round and not set(old.segments) <= set(new.segments),
            "combiner named": bool(head.combining.combiner and not before.combining.combiner),
            "combiner shared": head.combining.is_shared,
            "origin moved": head.origins != before.origins,
            "turn given": bool(head.combining.guest),
            "combiner replaced": len({b"", before.combining.combiner, head.combining.combiner}) == 3,
            "round of several authors": len({note.author for note in head.frames[-1].notes()} - {""}) > 1,
        }
        reached.update(f"log: {what}" for what, did in happened.items() if did)

    def _require_objects(self, place: VirtualBucket, head: Head) -> set[str]:
        index, objects = head.index, place.objects
        # A backup leaves out the attachments of rounds from before the history, which nobody can read.
        first_round = (
            max(index.first_round, index.history_round + 1) if place.url in self._backed_up else index.first_round
        )
        rounds = range(first_round, head.position.round + 1)
        manifests = [snapshot.key for snapshot in index.snapshots if snapshot.key]
        for key in manifests:
            if key not in self._parts and key in objects:
                self._parts[key] = [
                    part.key for part in decode_manifest(head.position.store_id, objects[key].body).objects
                ]
        needed = {
            *manifests,
            *(part for key in manifests for part in self._parts.get(key, ())),
            *(segment.key for segment in index.segments),
            *(key for round, keys in self._attachments.items() if round in rounds for key in keys),
        }
        if missing := sorted(needed - objects.keys()):
            self._stage.fail("live object deleted", f"round {head.position.round} needs {missing} at {place.url}")
        else:
            self._snapshots.check(place, head)
            needed |= self._require_files(place, head)
        return needed

    def _note_files(self, place: VirtualBucket, head: Head, frame: Frame) -> None:
        keys, store_id = frame.attachment_keys(), head.position.store_id
        if self._stage.pieces and all(key in place.objects for key in keys):
            attached = {key: attachment_payload(store_id, place.objects[key].body) for key in keys}
            self._pieces[frame.round] = pieces_named(frame.changes(attached).values)

    def _require_files(self, place: VirtualBucket, head: Head) -> set[str]:
        rounds = range(head.index.history_round + 1, head.position.round + 1)
        needed = {key for ref in head.index.snapshots for key in self._snapshots.pieces[ref.key]}
        needed.update(key for round, keys in self._pieces.items() if round in rounds for key in keys)
        if missing := sorted(needed - place.objects.keys() - self._stage.lost_outputs.keys()):
            self._stage.fail("live object deleted", f"round {head.position.round} needs {missing} at {place.url}")
        return needed

    def _require_outputs(self, place: VirtualBucket, head: bytes) -> None:
        reached = HeadBytes(head).header.position.commit
        for key, (commit, body) in self._outputs.items():
            self._stage.reached["output copied"] += 1
            if commit <= reached and place.read(key) != body:
                self._stage.fail("output lost", f"{place.url} lacks {key}, which commit {commit} calls shared")

    def _note_outputs(self, id: str, record: bytes, commit: int) -> None:
        for attempt in ledger.decode(record, ledger.JobRecord).attempts:
            prefix = prefix_of(id, attempt.generation)
            if attempt.is_output_shared and prefix + "end" not in self._outputs and not self._stage.was_bucket_lost:
                keys = [key for key in self._bucket.keys(prefix) if not key.endswith(FOREIGN)]
                self._outputs |= {key: (commit, self._bucket.objects[key].body) for key in keys}
                if prefix + "end" not in keys:
                    self._stage.fail("output lost", f"commit {commit} calls {prefix} shared, and it is not there")

    def _require_history(self, before: Head, head: Head) -> None:
        """No run is as long as the history that a store keeps by default."""
        stage = self._stage
        is_excused = stage.is_history_shortened or stage.was_bucket_lost or head.index.lineages[-1].cause == "recover"
        if head.index.snapshots[0] != before.index.snapshots[0] and not is_excused:
            stage.fail("forgot too soon", f"round {head.position.round} dropped history")

    def _record_reset(self, before: Head, head: Head, frame: Frame) -> None:
        [(commit, note)], lineage = frame.commit_notes(), head.index.lineages[-1]
        cause = "import" if frame.lineage == before.position.lineage else lineage.cause
        self._stage.reached[f"log: {cause}"] += 1
        entry = Logged(at=true_time(), commit=commit, lineage=frame.lineage.hex(), message=note.message)
        entry.author = note.author
        if cause == "rewind":
            entry.rewound_to = lineage.went_back_to
        elif cause == "recover":
            entry.recovered_from = lineage.went_back_to
            self._stage.is_bucket_lost, self._bucket.may_write = False, None
        self._stage.events.append(entry)

    def _record_commits(self, head: Head, frame: Frame) -> None:
        objects, store_id = self._bucket.objects, head.position.store_id
        changes = frame.changes(
            {key: attachment_payload(store_id, objects[key].body) for key in frame.attachment_keys()}
        )
        by_commit: dict[int, dict[bytes, bytes | None]] = defaultdict(dict)
        for key, value, commit in zip(changes.keys, changes.values, changes.versions, strict=True):
            by_commit[commit][key] = value
        for commit, note in frame.commit_notes():
            written = by_commit[commit]
            records = {key.decode(): value for key, value in written.items() if not key.startswith(SYSTEM)}
            leases = {key[len(_GRANTS) :].decode(): value for key, value in written.items() if key.startswith(_GRANTS)}
            jobs = {key[len(JOB) :].decode(): value for key, value in written.items() if key.startswith(JOB)}
            if any(text in value for text in (SECRET.encode(), _RAISED) for value in written.values() if value):
                self._stage.fail("output logged", f"commit {commit} holds what a job raised")
            if forgotten := [id for id, value in jobs.items() if value is None]:
                self._stage.fail("forgot too soon", f"commit {commit} dropped the jobs {forgotten}")
            if note.message == "submit scheduled jobs" and not self._stage.was_bucket_lost:
                if again := sorted(self._slots & jobs.keys()):
                    self._stage.fail("slot run twice", f"commit {commit} submitted {again} again")
                self._slots.update(jobs)
            for id, record in jobs.items():
                if record:
                    self._note_outputs(id, record, commit)
            entry = Logged(
                at=true_time(),
                commit=commit,
                lineage=frame.lineage.hex(),
                message=message_and_job(note.message)[0],
                author=note.author,
                put={key: json.loads(value) for key, value in records.items() if value is not None},
                delete=[key for key, value in records.items() if value is None],
                granted=[name for name, value in leases.items() if value is not None],
                closed=[name for name, value in leases.items() if value is None],
                jobs={id: json.loads(value).get("state", "pending") for id, value in jobs.items() if value},
                hooks={id: json.loads(it)["args"]["id"] for id, it in jobs.items() if it and b'"is_hook"' in it},
            )
            if WRITE_RULES_KEY in written:
                entry.rules = for_the_checker(written[WRITE_RULES_KEY])
            self._stage.events.append(entry)
            if entry.delete and note.message.startswith(EXPIRY):
                self._stage.reached["log: records expired"] += 1
            self._stage.reached.update(f"granted: {name.partition('/')[0]}" for name in entry.granted)
            if entry.granted:
                running_loop().call_outside(0, self._ask_holders)

    def _ask_holders(self) -> None:
        """A holder's belief depends only on its clock, so even a paused one can be asked at the worst moment."""
        for lease, client in self._stage.holders.items():
            if not client.node.crashed:
                client.note_held(lease)


def _is_recovery(body: bytes) -> bool:
    """Only that may reopen the place that has just been closed."""
    head = HeadBytes(body).whole()
    lineage = head.index.lineages[-1]
    is_first_round = bool(head.frames) and head.frames[-1].is_reset  # a later round with no commit has its number too
    return is_first_round and (lineage.cause, lineage.commit) == ("recover", head.position.commit)


def _folder(key: str) -> str:
    if key == names.BELL:
        return "bell"
    if note := names.LINEAGE_NOTE.fullmatch(key):
        return note[1]
    return key.split("/")[-2 if key.startswith(names.LINEAGES) else 0]
