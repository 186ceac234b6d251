"""A copy on demand that is built beside the live one: a snapshot's tables by name, and the rounds after it."""

from contextlib import suppress

from msgspec.structs import replace

from bucketlog.errors import Corrupt
from bucketlog.local.copy import LocalCopy
from bucketlog.local.disk import disk_errors
from bucketlog.local.folder import keep_from_git
from bucketlog.local.holding import Keep, Need, kept_ranges
from bucketlog.local.pieces import PieceCache
from bucketlog.local.remote_table import KeptTable, link_pieces
from bucketlog.local.staging import bad_snapshot
from bucketlog.local.state import Confirmation, CopyState
from bucketlog.local.switching import switch_to
from bucketlog.local.table import Table
from bucketlog.local.tail import Rounds
from bucketlog.protocol.frames import require_chained
from bucketlog.protocol.head import Head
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
        self._base_round = head.index.base.position.round
        self._cache = PieceCache(local.env, local.folder, head.position.store_id, self._base_round)
        with disk_errors(local.folder):
            keep_from_git(local.folder)
        self._table_sets = local.files.new_table_set(), local.files.new_table_set()
        self._replaces: Keep | None = None
        self._held: dict[bytes, Table] = {}
        self.held_rounds = Rounds()  # from the snapshot to `head`, if the live copy has them all
        with suppress(Corrupt):
            if (state := local.files.database.state()) and state.keep is not None:
                self._take_from(state)

    def _take_from(self, state: CopyState) -> None:
        files, after = self._local.files, self.snapshot.position
        self._replaces = state.keep
        tables = files.tables(state)
        self._held = {table.ref.checksum: table for table in (*tables.parts, *tables.runs)}
        if not self._repair:
            rounds = Rounds.joined(files.tail(after, self._head.position))
            self.held_rounds = rounds if rounds.suffice_for(self._keep) else Rounds()

    def tables_to_fetch(self, manifest: Manifest) -> list[KeptTable]:
        """Those that reach into what is kept, unless the live copy already has that of them."""
        snapshot, wanted = self.snapshot, []
        if not snapshot.reset_commit and total_digest(manifest.tables) != snapshot.position.digest:
            raise bad_snapshot()
        manifest = manifest.at_version(snapshot.reset_commit)
        self._refs = manifest.parts, manifest.layer_tables
        if manifest.live is not None:
            self._refs = _less_live_ranges(manifest.parts), _less_live_ranges(manifest.layer_tables) + manifest.live
        for table_set, refs, is_run in zip(self._table_sets, self._refs, (False, True), strict=True):
            for ref in {ref.checksum: ref for each in self.need.ranges for ref in reaching(refs, *each)}.values():
                if held := self._held.get(ref.checksum):
                    link_pieces([held], table_set)
                if not held or held.ref != ref or self._repair or self._keep != self._replaces:
                    wanted.append(KeptTable(table_set, ref, self._cache, is_run))
        for table in wanted:
            if manifest.live_file and [table.ref] == (manifest.live or [])[:1]:
                table.store(0, manifest.live_file)
        self._held = {}
        return wanted

    def publish(self, rounds: Rounds, confirmation: Confirmation | None) -> bool:
        """`rounds` lead from the snapshot to `head`. False if the live copy has moved on, and cannot be replaced."""
        self._require_to_head(rounds)
        (part_set, run_set), (parts, runs), base = self._table_sets, self._refs, self.snapshot.position
        names = part_set.seal_list(parts), run_set.seal_list(runs, base)
        built = CopyState(self._head.position, *names, base, rounds.change_count, rounds.expanded_bytes)
        built = replace(built, folded_round=self._base_round, keep=self._keep, snapshot=self.snapshot.key)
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
    of_jobs = set(reaching(tables, first, last))
    return [
        replace(ref, first=max(ref.first, first), last=min(ref.last, last)) if ref in of_jobs else ref
        for ref in tables
        if ref.first < SYSTEM or ref in of_jobs
    ]
