"""A copy on demand that is built beside the live one: a snapshot's tables by name, and the rounds after it."""

from contextlib import suppress

from msgspec.structs import replace

from bucketlog.errors import Corrupt
from bucketlog.local.copy import LocalCopy
from bucketlog.local.disk import disk_errors
from bucketlog.local.folder import keep_from_git
from bucketlog.local.holding import Keep, Need, kept_ranges
from bucketlog.local.kept_runs import can_add_runs, reaches_kept
from bucketlog.local.pieces import PieceCache
from bucketlog.local.remote_manifest import RemoteManifest
from bucketlog.local.remote_table import KeptTable, link_pieces
from bucketlog.local.staging import bad_snapshot
from bucketlog.local.state import Confirmation, CopyState, ManifestRef
from bucketlog.local.switching import switch_to
from bucketlog.local.table import Table
from bucketlog.local.tail import Rounds
from bucketlog.local.view import Tables
from bucketlog.protocol.frames import require_chained
from bucketlog.protocol.head import Head
from bucketlog.protocol.index import SnapshotRef
from bucketlog.protocol.manifest import JOB_RECORDS, Manifest, PartRef, reaching, total_digest
from bucketlog.protocol.records import SYSTEM


class OnDemandStage:
    """Fetch `need` of each of the `tables_to_fetch`, and then `publish` it. Every method blocks."""

    def __init__(self, local: LocalCopy, head: Head, keep: Keep, *, repair: bool) -> None:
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
        self._extensible: tuple[CopyState, Tables] | None = None  # a live copy whose own runs may stay
        self.held_rounds = Rounds()  # from the snapshot to `head`, if the live copy has them all
        with suppress(Corrupt):
            if (state := local.files.database.state()) and state.keep is not None:
                self._take_from(state)

    def _take_from(self, state: CopyState) -> None:
        files, after = self._local.files, self.snapshot.position
        self._replaces = state.keep
        tables = files.tables(state)
        self._held = {table.ref.checksum: table for table in (*tables.parts, *tables.runs) if table.ref.key}
        if not self._repair:
            if state.manifest and state.keep == self._keep and can_add_runs(state, tables, self._head.index):
                self._extensible = state, tables
            rounds = Rounds.joined(files.tail(after, self._head.position))
            self.held_rounds = rounds if rounds.suffice_for(self._keep) else Rounds()

    @property
    def may_build_on_copy(self) -> bool:
        return self._extensible is not None

    def remote_manifest(self, snapshot: SnapshotRef) -> RemoteManifest:
        round = self._extensible[0].folded_round if self._extensible else self._folded_round
        return RemoteManifest(
            snapshot, PieceCache(self._local.env, self._local.folder, snapshot.position.store_id, round)
        )

    def tables_to_fetch(self, manifest: Manifest) -> list[KeptTable]:
        """Those that reach into what is kept, unless the live copy already has that of them."""
        snapshot, wanted = self.snapshot, []
        if not snapshot.reset_commit and total_digest(manifest.tables) != snapshot.position.digest:
            raise bad_snapshot()
        manifest = manifest.at_version(snapshot.reset_commit)
        parts, runs = self._refs = self._over_own_tables(manifest) or (manifest.parts, manifest.layer_tables)
        if manifest.live is not None:
            self._refs = _less_live_ranges(parts), _less_live_ranges(runs) + manifest.live
        if self._extensible:
            own = [run for run in self._extensible[1].runs if not run.ref.key and run.ref in self._refs[1]]
            link_pieces(own, self._table_sets[1])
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

    def _over_own_tables(self, manifest: Manifest) -> tuple[list[PartRef], list[PartRef]] | None:
        """The live copy's parts and runs, under just the layers that end after them. None if those leave a gap."""
        if not self._extensible:
            return None
        (state, tables), snapshots = self._extensible, self._head.index.snapshots
        layers = [layer for layer in manifest.layers if layer.end and layer.end.round > state.base.round]
        has_reset = any(each.reset_commit and each.position.round >= state.base.round for each in snapshots)
        if has_reset or not layers or layers[0].after_round > state.base.round:
            return None
        self._folded_round = state.folded_round
        self._manifest = ManifestRef(self.snapshot.checksum, self.snapshot.size, self.snapshot.root)
        runs = [*(run.ref for run in tables.runs), *(ref for layer in layers for ref in layer.tables)]
        return [part.ref for part in tables.parts], [ref for ref in runs if reaches_kept(ref, self._keep)]

    def publish(self, rounds: Rounds, confirmation: Confirmation | None) -> bool:
        """`rounds` lead from the snapshot to `head`. False if the live copy has moved on, and cannot be replaced."""
        self._require_to_head(rounds)
        (part_set, run_set), (parts, runs), base = self._table_sets, self._refs, self.snapshot.position
        names = part_set.seal_list(parts), run_set.seal_list(runs, base)
        built = CopyState(self._head.position, *names, base, rounds.change_count, rounds.expanded_bytes)
        built = replace(built, folded_round=self._folded_round, keep=self._keep, features=self._head.index.features)
        built = replace(built, snapshot=self.snapshot.key, manifest=self._manifest)
        return switch_to(self._local, built, rounds, confirmation, repair=self._repair, replaces=self._replaces)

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


def _less_live_ranges(tables: list[PartRef]) -> list[PartRef]:
    """No table has both users' and system records."""
    first, last = JOB_RECORDS, JOB_RECORDS + b"\xfe"
    of_jobs = {ref for ref in reaching(tables, first, last) if ref.key}
    return [
        replace(ref, first=max(ref.first, first), last=min(ref.last, last)) if ref in of_jobs else ref
        for ref in tables
        if ref.first < SYSTEM or ref in of_jobs
    ]
