"""A copy on demand that is built beside the live one: a snapshot's tables by name, and the rounds after it."""

from collections.abc import Collection, Mapping
from contextlib import suppress

from msgspec.structs import replace

from bucketlog.errors import Corrupt
from bucketlog.local.claims import Claim
from bucketlog.local.copy import LocalCopy
from bucketlog.local.disk import disk_errors
from bucketlog.local.folder import keep_from_git
from bucketlog.local.holding import Keep, Need, kept_ranges
from bucketlog.local.kept_runs import reaches_kept, run_of_kept, run_of_users_kept, thin_changes_to
from bucketlog.local.missed_changes import Leg, legs_to_newest
from bucketlog.local.pieces import PieceCache
from bucketlog.local.remote_manifest import RemoteManifest
from bucketlog.local.remote_table import KeptTable, link_pieces
from bucketlog.local.staging import bad_snapshot
from bucketlog.local.state import Confirmation, CopyState, ManifestRef
from bucketlog.local.switching import switch_to
from bucketlog.local.table import Table
from bucketlog.local.tail import Rounds
from bucketlog.local.view import Tables
from bucketlog.protocol.frames import Frame, require_chained
from bucketlog.protocol.head import Head
from bucketlog.protocol.index import SnapshotRef
from bucketlog.protocol.manifest import JOB_RECORDS, Layer, Manifest, PartRef, reaching, total_digest
from bucketlog.protocol.position import Position
from bucketlog.protocol.records import SYSTEM, Changes


class OnDemandStage:
    """Fetch `need` of each of the `tables_to_fetch`, and then `publish` it. Every method blocks."""

    def __init__(self, local: LocalCopy, head: Head, keep: Keep, *, repair: bool, afresh: bool = False) -> None:
        """`afresh` builds on none of the live copy's own runs."""
        self._local = local
        self._head = head
        self._keep = keep
        self._repair = repair
        self.snapshot = head.index.snapshots[-1]
        self.need = Need(ranges=kept_ranges(keep))
        self._folded_round = head.index.base.position.round
        self._manifest: ManifestRef | None = None
        with disk_errors(local.folder):
            keep_from_git(local.folder)
        self._table_sets = local.files.new_table_set(), local.files.new_table_set()
        self._replaces: Keep | None = None
        self._held: dict[bytes, Table] = {}
        self.legs: list[Leg] = []  # from the live copy's tables to the snapshot
        self._extensible: tuple[CopyState, Tables] | None = None  # a live copy whose own runs may stay
        self._thin: tuple[Rounds, Changes] | None = None  # its tail and thin rounds, if they lead there instead
        self.held_rounds = Rounds()  # from the snapshot to `head`, if the live copy has them all
        with suppress(Corrupt):
            if (state := local.files.database.state()) and state.keep is not None:
                self._take_from(state, afresh)

    def _take_from(self, state: CopyState, afresh: bool) -> None:
        files, after = self._local.files, self.snapshot.position
        self._replaces = state.keep
        tables = files.tables(state)
        self._held = {table.ref.checksum: table for table in (*tables.parts, *tables.runs) if table.ref.key}
        if not self._repair:
            if state.keep == self._keep and not afresh:
                if (changes := thin_changes_to(files, state, self.snapshot)) is not None:
                    self._thin = Rounds.joined(files.tail(state.base, state.position)), changes
                else:
                    self.legs = legs_to_newest(state, tables, self._head.index, files.env.tuning)
                self._extensible = (state, tables) if self.extends_copy else None
            rounds = Rounds.joined(files.tail(after, self._head.position))
            self.held_rounds = rounds if rounds.suffice_for(self._keep) else Rounds()

    @property
    def is_by_thin(self) -> bool:
        return self._thin is not None

    @property
    def extends_copy(self) -> bool:
        return self.is_by_thin or bool(self.legs)

    def remote_manifest(self, snapshot: SnapshotRef) -> RemoteManifest:
        round = self._extensible[0].folded_round if self._extensible else self._folded_round
        return RemoteManifest(
            snapshot, PieceCache(self._local.env, self._local.folder, snapshot.position.store_id, round)
        )

    def tables_to_fetch(
        self, manifests: Mapping[SnapshotRef, Manifest], gaps: Mapping[SnapshotRef, Rounds]
    ) -> list[KeptTable]:
        """Those that reach into what is kept, unless the live copy already has that of them.

        It needs the snapshot's manifest, and for each of the `legs` a manifest or the log.
        """
        snapshot, manifest, wanted = self.snapshot, manifests[self.snapshot], []
        if not snapshot.reset_commit and total_digest(manifest.tables) != snapshot.position.digest:
            raise bad_snapshot()
        manifest = manifest.at_version(snapshot.reset_commit)
        self._refs = _with_live_records(manifest.parts, manifest.layer_tables, manifest)
        if self._extensible:
            self._build_on(*self._extensible, manifests, gaps)
        cache = PieceCache(self._local.env, self._local.folder, snapshot.position.store_id, self._folded_round)
        for table_set, refs, is_run in zip(self._table_sets, self._refs, (False, True), strict=True):
            for ref in {ref.checksum: ref for ref in refs if ref.key and reaches_kept(ref, self._keep)}.values():
                if held := self._held.get(ref.checksum):
                    link_pieces([held], table_set)
                if not held or held.ref != ref or self._repair or self._keep != self._replaces:
                    wanted.append(KeptTable(table_set, ref, cache, is_run))
        for table in wanted:
            if manifest.live_file and [table.ref] == (manifest.live or [])[:1]:
                table.store(0, manifest.live_file)
        self._held, self._extensible = {}, None
        return wanted

    def _build_on(
        self,
        state: CopyState,
        tables: Tables,
        manifests: Mapping[SnapshotRef, Manifest],
        gaps: Mapping[SnapshotRef, Rounds],
    ) -> None:
        """Take the live copy's parts and runs, under just what came after them, unless the layers leave a gap."""
        missed = {goal: _layers_after(start, manifests[goal]) for start, goal in self.legs if not goal.is_base}
        if not all(missed.values()):  # before it makes any run, which no erasure would find among a new copy's files
            return
        parts, runs = [part.ref for part in tables.parts], [run.ref for run in tables.runs]
        if self._thin:  # which lacks jobs and leases, so every system record is the snapshot's
            runs += [run.ref for run in run_of_users_kept(self._table_sets[1], *self._thin, self._keep)]
            parts, runs = (
                [ref for ref in own if ref.first < SYSTEM] + [ref for ref in published if ref.first >= SYSTEM]
                for own, published in zip((parts, runs), self._refs, strict=True)
            )
        for start, goal in self.legs:
            if goal.is_base:
                _require_leading(gaps[goal].frames, start, goal.position)
                runs += [run.ref for run in run_of_kept(self._table_sets[1], gaps[goal], self._keep)]
                continue
            runs += [ref for layer in missed[goal] for ref in layer.tables]
            parts, runs = _with_live_records(parts, runs, manifests[goal])
        self._refs = parts, [ref for ref in runs if reaches_kept(ref, self._keep)]
        self._folded_round, self._manifest = state.folded_round, ManifestRef.of(self.snapshot)
        for table_set, held, refs in zip(self._table_sets, (tables.parts, tables.runs), self._refs, strict=True):
            link_pieces([table for table in held if not table.ref.key and table.ref in refs], table_set)

    def publish(self, rounds: Rounds, confirmation: Confirmation | None, proved: Collection[Claim] | None) -> bool:
        """`rounds` lead from the snapshot to `head`. The rest is as for `switch_to`."""
        self._require_to_head(rounds)
        (part_set, run_set), (parts, runs), base = self._table_sets, self._refs, self.snapshot.position
        names = part_set.seal_list(parts), run_set.seal_list(runs, base)
        built = CopyState(self._head.position, *names, base, rounds.change_count, rounds.expanded_bytes)
        built = replace(built, folded_round=self._folded_round, keep=self._keep, features=self._head.index.features)
        built = replace(built, snapshot=self.snapshot.key, manifest=self._manifest)
        return switch_to(self._local, built, rounds, confirmation, proved, repair=self._repair, replaces=self._replaces)

    def _require_to_head(self, rounds: Rounds) -> None:
        snapshot, frames = self.snapshot, rounds.frames
        require_chained(frames)
        if frames:
            fits = frames[0].is_reset if snapshot.reset_commit else not frames[0].needs_snapshot
            fits &= frames[0].follows(snapshot.position) and frames[-1].chain == self._head.position.chain
        else:
            fits = snapshot.position == self._head.position and not snapshot.reset_commit
        if not fits or any(frame.needs_snapshot for frame in frames[1:]):
            raise bad_snapshot()


def _layers_after(start: Position, manifest: Manifest) -> list[Layer]:
    """Empty unless they reach back so far."""
    layers = [layer for layer in manifest.layers if layer.end and layer.end.round > start.round]
    return layers if layers and layers[0].after_round <= start.round else []


def _require_leading(frames: list[Frame], start: Position, end: Position) -> None:
    require_chained(frames)
    is_plain = bool(frames) and not any(frame.is_reset for frame in frames)
    if not (is_plain and frames[0].follows(start) and frames[-1].chain == end.chain):
        raise bad_snapshot()


def _with_live_records(
    parts: list[PartRef], runs: list[PartRef], manifest: Manifest
) -> tuple[list[PartRef], list[PartRef]]:
    if manifest.live is None:
        return parts, runs
    return _less_live_ranges(parts), _less_live_ranges(runs) + manifest.live


def _less_live_ranges(tables: list[PartRef]) -> list[PartRef]:
    """No table has both users' and system records."""
    first, last = JOB_RECORDS, JOB_RECORDS + b"\xfe"
    of_jobs = {ref for ref in reaching(tables, first, last) if ref.key}
    return [
        replace(ref, first=max(ref.first, first), last=min(ref.last, last)) if ref in of_jobs else ref
        for ref in tables
        if ref.first < SYSTEM or ref in of_jobs
    ]
