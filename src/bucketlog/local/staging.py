"""A second copy of the records, built beside the live one from parts, layers and rounds."""

from collections.abc import Collection, Iterable, Mapping, Sequence
from contextlib import suppress
from itertools import groupby
from pathlib import Path

from bucketlog.errors import Corrupt, DiskError
from bucketlog.local.claims import Claim
from bucketlog.local.compaction import is_one_runful, merged_run, run_of
from bucketlog.local.copy import LocalCopy
from bucketlog.local.disk import disk_errors, entries, link, remove_tree, require_room, sync
from bucketlog.local.folder import keep_from_git
from bucketlog.local.machine_cache import DOWNLOADS, PartPool, machine_cache
from bucketlog.local.shared_tables import SharedTables
from bucketlog.local.state import Confirmation, CopyState, CopyStatus
from bucketlog.local.switching import switch_to
from bucketlog.local.table import Table, has_checksum
from bucketlog.local.table_set import SHELVES
from bucketlog.local.table_writer import moving_digest
from bucketlog.local.tail import Rounds
from bucketlog.local.view import LocalView, Tables, digest_after, require_digest
from bucketlog.protocol.features import Features, require_readable
from bucketlog.protocol.frames import Frame, require_chained
from bucketlog.protocol.index import SnapshotRef
from bucketlog.protocol.manifest import PartRef, total_digest
from bucketlog.protocol.position import Position
from bucketlog.protocol.records import SYSTEM, digest_bytes


class StagedCopy:
    """Get each of `wanted` by `adopt` or `save`, `apply` rounds and `overlay` layers, then `view` or `publish` it.

    Every method blocks. Tables may arrive from several threads, while another applies rounds other than a reset.
    """

    def __init__(
        self,
        local: LocalCopy,
        snapshot: SnapshotRef,
        parts: Sequence[PartRef],
        runs: Sequence[PartRef] = (),
        folded_round: int | None = None,
    ) -> None:
        """`folded_round` is where the parts stand, if that is before the snapshot."""
        self._local = local
        self._files = local.files
        self.awaits_reset = bool(snapshot.reset_commit)
        self._last_layer: list[Table] = []  # which has yet to be given its digest
        self._part_refs, runs = ([ref.at_version(snapshot.reset_commit) for ref in refs] for refs in (parts, runs))
        self._digest = total_digest([*self._part_refs, *runs])  # of the parts and `_runs`
        if not self.awaits_reset and self._digest != snapshot.position.digest:
            raise bad_snapshot()
        self.position = snapshot.position
        self._folded_round = snapshot.position.round if folded_round is None else folded_round
        with disk_errors(local.folder):
            keep_from_git(local.folder)  # `git clean` may have taken all but the folder
        self._part_set, self._run_set = self._files.new_table_set(), self._files.new_table_set()
        self._sorted_set = self._files.new_table_set()  # apart, since a run of rounds can have a layer's very bytes
        self._homes = dict.fromkeys(self._part_refs, self._part_set)
        self._obtained: dict[PartRef, Table] = {}
        self.want(runs)
        self._runs = [Table(self._run_set, ref) for ref in runs]
        self._backlog, self._backlog_changes, self._backlog_bytes = Rounds(), 0, 0
        self._recent: list[Frame] = []
        self._built: CopyState | None = None
        self._downloads = PartPool(local.folder / DOWNLOADS, 0o777)  # the checkout's folder says who may enter
        self._cache = machine_cache(local.env, local.folder)
        self._pools = [self._downloads, *([self._cache] if self._cache else [])]
        self.claims = self._pools[-1]  # `adopt` will find what the holder of a claim here downloads
        self._held: dict[tuple[bytes, int], Table] = {}
        with suppress(Corrupt):
            if (state := self._files.database.state()) and state.keep is None:
                self._held = {part.ref.content: part for part in self._files.tables(state).parts}

    @classmethod
    def of_live_copy(cls, local: LocalCopy) -> "StagedCopy":
        """One that begins with the copy's own records."""

        def build(state: CopyState) -> StagedCopy:
            tables = local.files.tables(state)
            parts, runs = ([table.ref for table in kind] for kind in (tables.parts, tables.runs))
            require_digest(tables.digest, state.base.digest)
            stage = cls(local, SnapshotRef("", state.base, 0), parts, runs, state.folded_round)
            for table in *stage._part_set.take(tables.parts), *stage._run_set.take(tables.runs):
                stage._obtained[table.ref] = table
            for rounds in local.files.tail(state.base, state.position):
                stage.apply(rounds.frames, rounds.attachments)
            return stage

        return local.files.consistently(build)

    @property
    def wanted(self) -> list[PartRef]:
        return [ref for ref in self._homes if ref not in self._obtained]

    def want(self, runs: Iterable[PartRef]) -> None:
        """For a later `overlay`. Two layers may have the same file."""
        new = {ref.checksum: ref for ref in runs}
        for ref in self._homes:
            new.pop(ref.checksum, None)
        self._homes |= dict.fromkeys(new.values(), self._run_set)

    def _sources(self, ref: PartRef) -> list[tuple[Path, PartRef]]:
        """Where this machine may hold the table: in a pool or table set, or as another part with the same records."""
        home = self._homes[ref]
        folders = [*(pool.folder for pool in self._pools), *entries(self._local.folder / SHELVES)]
        sources = [(folder / ref.checksum.hex(), ref) for folder in folders if folder != home.path]
        if home is self._part_set and (twin := self._held.get(ref.content)):
            sources.append((twin.path, twin.ref))
        return [(path, found) for path, found in sources if path.exists()]

    def require_room(self) -> None:
        with disk_errors(self._local.folder):
            missing = sum(ref.size for ref in self.wanted if not self._sources(ref))
        require_room(self._local.env, self._local.folder, missing)

    def adopt(self, ref: PartRef) -> bool:
        """Take the table from this machine, if a file here passes its checksum."""
        with disk_errors(self._local.folder):
            for source, found in self._sources(ref):
                target = self._homes[ref].path_of(found)
                with suppress(OSError):
                    link(source, target)
                    if has_checksum(target, found):
                        self._accept(ref, found)
                        return True
                    if any(source.parent == pool.folder for pool in self._pools):
                        source.unlink()
                target.unlink(missing_ok=True)
        return False

    def save(self, ref: PartRef, data: bytes) -> None:
        """`data` must have passed its checksum."""
        path = self._homes[ref].path_of(ref)
        require_room(self._local.env, self._local.folder, len(data))
        with disk_errors(path):
            path.write_bytes(data)
            self._accept(ref, ref)

    def sync(self, ref: PartRef) -> None:
        """Start on what `publish` would otherwise wait for."""
        with disk_errors(self._local.folder):
            sync(self._obtained[ref].path)

    def _accept(self, ref: PartRef, found: PartRef) -> None:
        self._obtained[ref] = table = Table(self._homes[ref], found)
        if found is ref:
            for pool in self._pools:
                pool.offer(table.path, ref)

    def _tables(self) -> Tables:
        return Tables([self._obtained[ref] for ref in self._part_refs], [*self._runs, *self._last_layer])

    def overlay(self, layer: Sequence[PartRef], end: Position, *, is_reset: bool) -> None:
        """Go to `end` by a layer that has every change on the way. A reset's own must be followed by its round."""
        if self.awaits_reset or end.round < self.position.round:
            raise bad_snapshot()
        self._flush()
        self._last_layer = [Table(self._run_set, ref) for ref in layer]
        self.position, self._recent, self.awaits_reset = end, [], is_reset
        if not is_reset:
            self._settle_last_layer(self._digest_with_last_layer(), end.digest)

    def _digest_with_last_layer(self) -> bytes:
        moved = total_digest(table.ref for table in self._last_layer)
        return digest_bytes(int.from_bytes(self._digest) + int.from_bytes(moved))

    def _settle_last_layer(self, found: bytes, expected: bytes) -> None:
        """Its digest counts from where it began, and this copy may have had some of its changes already."""
        if found != expected and not self._last_layer:
            raise bad_snapshot()
        self._last_layer = moving_digest(self._last_layer, int.from_bytes(expected) - int.from_bytes(found))
        self._digest = self._digest_with_last_layer()
        self._runs, self._last_layer = [*self._runs, *self._last_layer], []

    def apply(self, frames: Sequence[Frame], attachments: Mapping[str, bytes]) -> None:
        require_chained(frames)
        if frames and not frames[0].follows(self.position):
            raise bad_snapshot()
        for frame in frames:
            if not frame.is_reset if self.awaits_reset else frame.needs_snapshot:
                raise bad_snapshot()
            rounds = Rounds.of([frame], attachments)
            if self.awaits_reset:  # no position vouches for a reset's snapshot, but the reset's own digest does
                before = LocalView(CopyStatus(self.position, "", None), self._tables())
                self._settle_last_layer(digest_after(before, before.tables.digest, rounds.changes()), frame.digest)
                self.awaits_reset = False
            self._backlog.extend(rounds)
            self._backlog_changes += frame.change_count + 1
            self._backlog_bytes += rounds.expanded_bytes
            if is_one_runful(self._backlog_changes, self._backlog_bytes, self._local.env.tuning):
                self._flush()
        if frames:
            self.position = frames[-1].position(self.position.store_id)
            self._recent = [*self._recent, *frames][-self._local.env.tuning.kept_rounds :]

    def _flush(self) -> None:
        if self._backlog.frames:
            self._runs += run_of(self._sorted_set, self._backlog, self._digest, None)
            self._digest = self._backlog.frames[-1].digest
        self._backlog, self._backlog_changes, self._backlog_bytes = Rounds(), 0, 0

    def view(self) -> LocalView:
        """The staged records. Its files stay while it is referenced."""
        if self.awaits_reset:
            raise bad_snapshot()
        self._flush()
        tables = self._tables()
        if tables.digest != self.position.digest:
            raise bad_snapshot()
        return LocalView(CopyStatus(self.position, "", None), tables)

    def release_downloads(self) -> None:
        """Call it once no retry will need the downloads."""
        self._held = {}
        remove_tree(self._downloads.folder)
        if self._cache:
            self._cache.trim(self._local.env.tuning.cache_bytes)

    def publish(
        self,
        confirmation: Confirmation | None,
        inline: Sequence[Frame],
        proved: Collection[Claim] | None = None,
        *,
        repair: bool,
    ) -> bool:
        """Make this the live copy by `switch_to`. After `Unproved`, it may be called again.

        `inline` are frames that end at the stage's position, kept for `recent_frames` if they reach further back.
        """
        built = self._built = self._built or self._seal()
        recent = max(self._recent, list(inline), key=len)
        if is_live := switch_to(self._local, built, Rounds(recent), confirmation, proved, repair=repair):
            self._share(repair)
        return is_live

    def _seal(self) -> CopyState:
        tables = (view := self.view()).tables
        require_readable((features := Features.of(view)).to_read)
        names = self._part_set.seal(tables.parts), self._run_set.seal(self._trimmed_runs(tables), self.position)
        return CopyState(self.position, *names, self.position, folded_round=self._folded_round, features=features)

    def _trimmed_runs(self, tables: Tables) -> list[Table]:
        """A layer has a deletion for every lease and job that came and went, which would slow each scan of them."""
        runs: list[Table] = []
        for level in tables.levels:
            for is_untrimmed, group in groupby(level.tables, lambda run: bool(run.ref.key) and run.ref.first >= SYSTEM):
                some = list(group)
                if is_untrimmed:
                    some = merged_run(self._sorted_set, Tables(tables.parts, list(runs)), some, self._files.closed)
                runs += some
        return runs

    def _share(self, repair: bool) -> None:
        shared = SharedTables(self._files)
        if repair and (offer := shared.offer(self.position.store_id)):
            shared.withdraw(offer)  # the damage may have come from there
        with suppress(DiskError):
            shared.exchange()


def bad_snapshot() -> Corrupt:
    return Corrupt("A snapshot in the bucket does not agree with the log", advice="Run `bucketlog verify --bucket`.")
