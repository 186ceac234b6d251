"""The local copy, as the layers above see it. Any number of threads and processes may use one at once."""

import math
import os
import threading
from collections.abc import Iterable, Mapping, Sequence
from contextlib import closing, suppress
from pathlib import Path
from typing import TYPE_CHECKING, Final, cast
from weakref import WeakSet

from msgspec.structs import replace

from bucketlog.environment import Environment
from bucketlog.errors import Corrupt, DiskError, Diverged, NotRestored, Unavailable
from bucketlog.local.claims import Claim, Claims
from bucketlog.local.compaction import Compactor, tail_fullness
from bucketlog.local.disk import damaged, entries
from bucketlog.local.files import Files
from bucketlog.local.fold import fold, recounted_digest, with_tail_as_run
from bucketlog.local.folder import FOLDER_NAME, keep_checkout, make_folder, read_membership
from bucketlog.local.holding import Holding, Keep, Need, Remote, kept_ranges, lost_piece, not_whole
from bucketlog.local.machine_cache import DOWNLOADS
from bucketlog.local.merge import concatenate
from bucketlog.local.owed import CHAIN_BYTES, Owed, OwedRound
from bucketlog.local.state import THIN_FOLDER, Confirmation, CopyState, CopyStatus
from bucketlog.local.state_db import STATE_FOLDER
from bucketlog.local.table import Table
from bucketlog.local.table_set import SHELVES, TableSet, has_sealed_table_set, jitter
from bucketlog.local.tail import AnyLayer, Rounds, with_rounds
from bucketlog.local.view import LocalView, Tables, digest_after, digest_of, require_digest
from bucketlog.local.workers import Stopped
from bucketlog.operating_system import release_free_memory
from bucketlog.protocol import divergence
from bucketlog.protocol.frames import Frame, require_chained
from bucketlog.protocol.head import HeadHeader
from bucketlog.protocol.manifest import total_digest
from bucketlog.protocol.position import Position

if TYPE_CHECKING:
    from bucketlog.local.thin import Place, Stretch, ThinState
    from bucketlog.local.thin_view import ThinView

__all__ = ["Confirmation", "CopyStatus", "LocalCopy", "LocalView"]

_PURGE_TRIES: Final = 4
_LARGE_TAIL_BYTES: Final = 8 << 20
_MOST_LAYERS_PER_TAIL: Final = 8
_UNSTORED_STAMP_S: Final = 1.0
_ROUNDS_PER_WRITE: Final = 256  # they are read back and forgotten together


_copies: WeakSet["LocalCopy"] = WeakSet()


def _unpin_all() -> None:
    """A forked child shares its parent's locks, and would keep erased records for as long as it lives."""
    for copy in list(_copies):
        copy.unpin()


os.register_at_fork(after_in_child=_unpin_all)


class LocalCopy:
    """A prefix of the log, on disk. Given a store, it raises `Diverged` if the folder is ever found to hold another."""

    def __init__(self, folder: Path, env: Environment, store_id: bytes | None = None) -> None:
        self.folder = folder.absolute()
        self.env = env
        self.files = Files(self.folder, env, store_id)
        self.owed = OwedRound(self.folder)
        self.claims = Claims(self.files, self.owed)
        self._compactor = Compactor(self.files, self._state)
        self._database = self.files.database
        self._newest: tuple[CopyState, LocalView] | None = None
        self._layers: tuple[CopyState, Sequence[AnyLayer]] | None = None  # that view's, which may outlast its tables
        self._status: tuple[CopyState, str, CopyStatus] | None = None  # in a boot; `redate` moves its stamp
        self._appended: tuple[Position, Position, Rounds] | None = None  # the last, so that no view reads them back
        self._thin_view: ThinView | None = None
        _copies.add(self)

    def close(self) -> None:
        """Views stay valid. A `compact` or `folded_parts` in another thread stops soon."""
        self._newest = self._layers = self._appended = self._thin_view = None
        self.files.close()

    def has_files(self) -> bool:
        """Whether there are records or a position here. An unfinished first restore leaves neither."""
        try:
            if self._database.state():
                return True
        except Corrupt:
            return True
        has_tables = has_sealed_table_set(self.folder)  # first, since a join writes its note before any
        note = read_membership(self.folder)  # damage can take the state back to before its first position
        return has_tables and not (note and note.is_joining)

    def status(self) -> CopyStatus | None:
        """None if the copy has never been restored."""
        state = self._state()
        return self._status_of(state) if state else None

    def identity(self) -> tuple[tuple[str, float] | None, Position | None]:
        """What tells it from other copies that the folder has held, and its position. Neither, if it is unreadable."""
        with suppress(Corrupt):
            if state := self._database.state():
                return state.began, state.position
        return None, None

    def _status_of(self, state: CopyState) -> CopyStatus:
        known, boot_id = self._status, self.env.boot_id()
        if not (known and known[0] is state and known[1] == boot_id):
            known = self._status = state, boot_id, state.status(boot_id)
        return known[2]

    def _state(self) -> CopyState | None:
        state, newest = self._database.state(), self._newest
        if state:  # a process that no longer reads must not pin old files
            self.files.release_all_but(state)
            if not (newest and newest[0].parts == state.parts and newest[0].runs == state.runs):
                self._newest = self._thin_view = None
                self._layers_for(state)
        return state

    def view(self) -> LocalView:
        newest = self._newest
        if newest and newest[0] is self._database.state() and newest[1].status is self._status_of(newest[0]):
            return newest[1]
        return self.files.consistently(self._view_of)

    def _view_of(self, state: CopyState) -> LocalView:
        newest, held, appended = self._newest, self._layers_for(state), self._appended
        tables = newest[1].tables if newest and newest[0].table_sets == state.table_sets else self.files.tables(state)
        layers, at = (held[1], held[0].position) if held else ([], state.base)
        if appended and appended[0] == at and appended[1] == state.position:
            layers = _extended(layers, appended[2], state, tables)
        elif at != state.position:
            layers = _extended(layers, Rounds.joined(self.files.tail(at, state.position)), state, tables)
        view = LocalView(self._status_of(state), tables, layers)
        self._newest, self._layers, self._appended = (state, view), (state, layers), None
        return view

    @property
    def has_thin(self) -> bool:
        """Whether it has ever been narrow, by the state as this process last saw it."""
        return (state := self._database.last_state) is not None and state.has_thin

    def thin_state(self) -> "ThinState | None":
        """None unless the checkout is narrow, and has shown a later round than the copy's own."""
        if not ((state := self._database.state()) and state.has_thin):
            return None
        contents = self.files.thin.contents()
        return self.files.thin.ahead_of(self.files.state(), contents)

    def shown_position(self) -> Position:
        """The furthest that any read has been given, counting thin rounds."""
        return thin.position if (thin := self.thin_state()) else self.files.state().position

    def shown_view(self) -> LocalView | None:
        """The view at that position. None if the thin rounds lie on no copy on demand, so that only `head` can tell."""
        view = self.view()
        if not self.has_thin:
            return view
        from bucketlog.local.thin_view import ThinView

        contents, view = self.files.thin.contents(), self.view()
        copy = replace(self.files.state(), position=view.position)
        if not (contents and (state := self.files.thin.ahead_of(copy, contents))):
            self._thin_view = None
            return view
        if view.is_whole:
            return None
        earlier = self._thin_view
        if earlier and earlier.under is view and earlier.state is state:
            return earlier
        for known in ([earlier] if earlier and earlier.under.position == view.position else []) + [None]:
            at = known.position if known else view.position
            added = self.files.thin.after(contents, at.store_id, at.round, at.chain)
            if added or at == state.position:
                self._thin_view = thin = ThinView.of(view, state, self.env.boot_id(), known, added and added.since(at))
                return thin
        return None

    def shows(self, owed: Owed) -> bool:
        """Whether the copy, or a thin round on it, is that saved round or has passed it."""
        if owed.round <= self.files.state().position.round:
            return True
        return self.has_thin and (view := self.shown_view()) is not None and view.has_round(owed)

    def shown_mark(self, round: int) -> bytes | None:
        """The start of that round's chain, if the checkout has shown it and still holds it."""
        if round <= (at := self.files.state().position).round:
            frames = self._held_frames(round - 1, at)
            return frames[0].chain[:CHAIN_BYTES] if frames and frames[0].round == round else None
        thin = self.thin_after(at.round, at.chain)
        return thin.mark_of(round) if thin else None

    def has_reached(self, position: Position) -> bool:
        """Whether the copy is at that very position, or still holds the round by which it came through there."""
        if (state := self._database.last_state) and state.position == position:
            return True
        frames = self._held_frames(position.round - 1, at := self.files.state().position)
        return at == position or (bool(frames) and frames[0].chain == position.chain)

    def owe(self, round: int, chain: bytes) -> bool:
        """For a saved round that could not be appended. False if a read here might pass it unchecked."""
        if not self.claims.may_be_passed(round, chain):
            self.owed.add(round, chain)
        is_noted = self.owed.highest()[:2] == (round, chain[:CHAIN_BYTES].hex())
        return is_noted and not self.claims.may_be_passed(round, chain)

    def contradicts(self, owed: Owed) -> bool:
        """Whether thin rounds have passed it in another history. Their writer may have looked before it was noted."""
        with suppress(Corrupt, Diverged, NotRestored):  # such a copy answers no read
            if self.has_thin and (view := self.shown_view()):
                return owed.round <= view.position.round and not view.has_round(owed)
        return False

    def thin_after(self, round: int, chain: bytes) -> "Stretch | None":
        return self.files.thin_after(self.files.state(), round, chain)

    def append_thin(
        self, stretch: "Stretch", header: HeadHeader, confirmation: Confirmation, places: "list[Place]"
    ) -> bool:
        """False, with nothing changed, unless they continue what the checkout shows, or it has passed them."""
        thin, end = self.files.thin, stretch.position
        while True:
            state = self.files.state()
            if state.keep is None or state.is_diverged or state.began_after(confirmation, self.env.boot_id()):
                return False
            if end.round <= state.position.round:
                self.confirm(confirmation)
                return True
            new = replace(state, has_thin=True, history_round=max(state.history_round, header.history_round))
            if new != state and not self._database.swap(state, new):
                continue
            at = old.position if (old := thin.ahead_of(new, contents := thin.writable())) else new.position
            if end.round < at.round:
                return True
            is_overtaken = end.round > at.round and self.claims.may_be_passed(end.round, end.chain)
            if is_overtaken or not stretch.passes(at.round, at.chain):
                if self.files.state() == new:
                    return False
            elif thin.extend(contents, new, stretch, header, confirmation, places):
                return True

    def thin_fullness(self) -> float:
        with suppress(Corrupt):  # the next poll meets it too
            if self.has_thin and (thin := self.thin_state()):
                return self.files.thin.fullness(thin) / jitter(self.files.state().runs)
        return 0.0

    def base_view(self) -> LocalView:
        """Only its tables. If they are a reset's, they are right only under its round."""
        return self.files.consistently(
            lambda state: LocalView(CopyStatus(state.base, "", None), self.files.tables(state))
        )

    def renew_tables_of(self, view: LocalView) -> bool:
        """Give a view of a copy on demand the copy's tables, unless they stand at a later round than it does.

        If they are older than its own, as when those are lost, it also gets the rounds since.
        """

        def renewal_for(state: CopyState) -> tuple[Tables, list[AnyLayer]] | None:
            if not (holding := view.tables.holding) or state.base.round > at.round:
                return None
            tail = Rounds.joined(self.files.tail(state.base, state.position))
            is_in_log = at.chain == state.base.chain or any(frame.chain == at.chain for frame in tail.frames)
            if not is_in_log or (
                tail.frames and tail.frames[0].is_reset and holding.snapshot_round <= state.base.round
            ):
                return None
            tables = self.files.tables(state)
            if holding.snapshot_round <= state.base.round:
                return tables, []
            rounds = Rounds.of([frame for frame in tail.frames if frame.round <= at.round], tail.attachments)
            return tables, _extended([], rounds, state, tables)

        at = view.position
        if renewal := self.files.consistently(renewal_for):
            view.layers = [
                *renewal[1],
                *view.layers,
            ]  # first, since they suit either tables, and threads may be reading
            view.tables, view.was_renewed = renewal[0], True
        return renewal is not None

    def _layers_for(self, state: CopyState) -> tuple[CopyState, Sequence[AnyLayer]] | None:
        """Layers stay true over runs that were made of their rounds. They go once what is left is cheap to index."""
        if (held := self._layers) and held[0].table_sets != state.table_sets:
            is_useful = sum(layer.weight for layer in held[1]) < _MOST_LAYERS_PER_TAIL * state.tail_changes
            if not (is_useful and (held[0].parts, held[0].snapshot) == (state.parts, state.snapshot)):
                held = self._layers = None
        if held and held[0].base.round <= state.base.round <= held[0].position.round <= state.position.round:
            return held
        return None

    def append(
        self, frames: Sequence[Frame], attachments: Mapping[str, bytes], confirmation: Confirmation | None
    ) -> None:
        """Apply consecutive frames, but for those that another process has applied already. No record is decoded."""
        require_chained(frames)
        last_round = frames[-1].round if frames else 0
        if guess := self._database.last_state:  # the swap itself finds out if it is stale, which saves a read
            with suppress(Corrupt, Diverged, ValueError):
                new, rounds = self._advanced(guess, frames, attachments, confirmation)
                if new != guess and self._swap(guess, new, rounds) and new.position.round >= last_round:
                    return
        while True:
            state = self.files.state()
            new, rounds = self._advanced(state, frames, attachments, confirmation)
            if new == state or (self._swap(state, new, rounds) and new.position.round >= last_round):
                return

    def _swap(self, state: CopyState, new: CopyState, rounds: Rounds) -> bool:
        def set_out() -> None:
            """An append that must fail for lack of room should hold back no claim."""
            for claim in self.claims.set_out(state, new.position):
                if claim.round > state.position.round:
                    _require_among(claim, rounds.frames)

        if (is_done := self._database.swap(state, new, rounds, before=set_out)) and rounds.frames:
            self._appended = (state.position, new.position, rounds) if self._layers and not rounds.attachments else None
        return is_done

    def _advanced(
        self,
        state: CopyState,
        frames: Sequence[Frame],
        attachments: Mapping[str, bytes],
        confirmation: Confirmation | None,
    ) -> tuple[CopyState, Rounds]:
        held, rounds = state.position, Rounds()
        if fresh := [frame for frame in frames if frame.round > held.round]:
            rounds = self._next_rounds(held, fresh, attachments)
            if state.began_after(confirmation, self.env.boot_id()) or not rounds.suffice_for(state.keep):
                raise self.joined_again()
            state = _with_rounds(state, rounds)
        elif frames:
            self._require_in_history(state, frames[-1].position(held.store_id))
        if confirmation and confirmation.position.round <= state.position.round:
            self._require_in_history(state, confirmation.position, rounds.frames)
        return state.confirmed(confirmation, self.env.boot_id()), rounds

    def _next_rounds(self, held: Position, fresh: list[Frame], attachments: Mapping[str, bytes]) -> Rounds:
        if fresh[0].round > held.round + 1:
            raise damaged(f"it has gone back to round {held.round}")
        if not fresh[0].follows(held):
            raise self.diverged(held.round)
        if any(frame.needs_snapshot for frame in fresh):
            raise ValueError("a reset is applied by a restore")
        return Rounds.of(fresh[:_ROUNDS_PER_WRITE], attachments)

    def _require_in_history(self, state: CopyState, position: Position, unsaved: Iterable[Frame] = ()) -> None:
        """As far as the rounds still held can tell."""
        agrees = position.store_id == state.position.store_id
        if position.round == state.position.round:
            agrees = position == state.position
        else:
            saved = self._database.rounds(position.round, position.round + 1, with_attachments=False)
            for frame in *unsaved, *(frame for rounds in saved for frame in rounds.frames):
                agrees &= frame.round != position.round + 1 or frame.follows(position)
        if not agrees:
            raise self.diverged(position.round)

    def diverged(self, round: int) -> Diverged:
        return Diverged(
            f"{self.folder} and the bucket hold different histories at round {round}. The local records are kept: "
            "export them, then run `bucketlog recover` or join again."
        )

    def joined_again(self) -> Unavailable:
        return Unavailable(f"{self.folder} was joined again meanwhile", advice="Try again.")

    def confirm(self, confirmation: Confirmation) -> None:
        """Stamp the copy, if it holds that position or a later one."""
        self.append([], {}, confirmation)

    def redate(self, confirmation: Confirmation) -> None:
        """Like `confirm`, but if it only makes a recent stamp later, it is kept from the disk and other processes."""
        state, sent_at = self._database.last_state, confirmation.sent_at
        if state and (stamp := (status := self._status_of(state)).confirmed_at) is not None:
            is_same = state.etag == confirmation.etag and state.position == confirmation.position
            is_same &= confirmation.history_round <= state.history_round
            if vouched := confirmation.vouched:
                if is_same and state.vouched and vouched <= state.vouched:
                    return
            elif is_same and stamp <= sent_at < state.confirmed_at + _UNSTORED_STAMP_S:
                later = replace(status, confirmed_at=sent_at, confirmed_wall=confirmation.sent_wall)
                self._status = state, state.boot_id, later
                return
        self.confirm(confirmation)

    def distrust(self) -> None:
        """It has diverged. Until it is confirmed again, nobody may take it for a prefix without asking the bucket."""
        while (state := self._database.state()) and not state.is_diverged:
            if self._database.swap(state, state.diverged(self.env.now(), self.env.boot_id())):
                return

    def unconfirm(self) -> None:
        """Forget the ETag and the stamp, so that nobody takes the copy for current without asking the bucket."""
        while (state := self._database.state()) and not state.is_diverged and (state.etag or state.boot_id):
            if self._database.swap(state, replace(state, etag="", boot_id="", confirmed_at=0.0, confirmed_wall=0.0)):
                return

    def frames_after(self, round: int) -> list[Frame] | None:
        """Every frame from there to the copy's position; None if some are no longer held."""
        position = self.files.state().position
        frames = self._held_frames(round, position)
        return frames if len(frames) >= position.round - round else None

    def recent_frames(self) -> list[Frame]:
        """Up to `kept_rounds` consecutive frames that end at the copy's position."""
        position = self.files.state().position
        return self._held_frames(position.round - self.env.tuning.kept_rounds, position)

    def _held_frames(self, after: int, position: Position) -> list[Frame]:
        frames: list[Frame] = []
        for rounds in self._database.rounds(after, position.round, with_attachments=False):
            if frames and not rounds.frames[0].follows(frames[-1]):  # older ones were forgotten as we read
                frames.clear()
            frames += rounds.frames
        return frames if frames and frames[-1].chain == position.chain else []

    def attachments(self, frames: Iterable[Frame]) -> dict[str, bytes] | None:
        """The payloads that these frames refer to; None if some are not held."""
        found: dict[str, bytes] = {}
        for frame in frames:
            if not found.keys() >= (keys := set(frame.attachment_keys())):
                found |= Rounds.joined(self._database.rounds(frame.round - 1, frame.round)).attachments
                if not all(map(found.get, keys)):
                    return None
        return found

    def tail_changes(self) -> int:
        return self.files.state().tail_changes

    def needs_compacting(self) -> bool:
        """Judged by the state as this process last saw it."""
        state = self._database.last_state or self._state()
        return state is not None and self._compactor.is_due(state)

    @property
    def keep_prefixes(self) -> Keep | None:
        """None for a full copy. Judged by the state as this process last saw it, or if there is none by the join."""
        if state := self._database.last_state:
            return state.keep
        note = read_membership(self.folder)
        return tuple(map(str.encode, note.keep)) if note and note.keep is not None else None

    def needs_newer_snapshot(self) -> bool:
        """That is how a copy on demand shortens its tail, and erases."""
        state = self._database.last_state
        if state is None or state.keep is None:
            return False
        return state.rests_on_erased or max(tail_fullness(state, self.env.tuning), self.thin_fullness()) >= 1

    def compact(self, quick: bool = False, *, aside_from: float = math.inf) -> None:
        """Slow. `quick` leaves merging and folding to a longer-lived process, unless they are long overdue.

        A worker process does the work if the tail has `aside_from` changes.
        """
        if (state := self._state()) and not self.files.closed.is_set():
            self._compactor.compact(quick, _indexed_count(self._newest) >= self.env.tuning.tail_changes, aside_from)
            if not quick or state.tail_bytes >= _LARGE_TAIL_BYTES:
                release_free_memory()

    def compact_and_purge(self) -> None:
        """Slow. Like `compact`, but it leaves no erasure for later because a neighbour is folding."""
        self.compact()
        self._compactor.finish_purge()

    def purge(self) -> bool:
        """Slow. Leave no byte of the records that the store's history no longer holds, but in open views' files.

        False if the disk lacks the room.
        """
        for _ in range(_PURGE_TRIES):  # a neighbour's rewrite can overtake this one, or drop more history
            with suppress(Stopped):
                self._compactor.purge(quick=False, can_wait=False)
            if (state := self.files.state()).folded_round >= state.history_round:
                return True
        return False

    def unpin(self) -> None:
        """Only views keep files from here on."""
        self._newest = self._thin_view = None
        self.files.release_all()

    def sweep(self) -> None:
        """Delete the files that neither the state nor any view needs."""
        if self._state():
            self._compactor.sweep()

    def check(self, thorough: bool, *, recount: bool = True) -> None:
        """Raises `Corrupt` unless the files are those that the state names, and add up to the position's digest.

        `thorough` hashes every file and, unless `recount` is off, recomputes the digest from the records.
        """
        with closing(Files(self.folder, self.env)) as files:  # nothing cached can hide damage
            files.consistently(
                lambda state: _check_files(files, state, thorough, thorough and recount, self.files.closed)
            )

    def check_digests(self) -> None:
        """The part of `check` that opens no table. It is enough before judging, since every read checks its block."""
        self.files.consistently(lambda state: _check_digests(self.files.tables(state), state))

    def keep(self) -> Path:
        """Slow. Make a second checkout, which shares this one's tables, shows what it shows, and is named by that."""
        draft = self.files.new_table_set()  # which is swept after a crash
        position = self.clone(folder := draft.path / "copy" / FOLDER_NAME, is_exact=False)
        with suppress(Corrupt), closing(LocalCopy(folder, self.env)) as twin:
            if (thin := self.thin_state()) and (stretch := self.thin_after(position.round, position.chain)):
                header = replace(thin.header, position=stretch.position, history_round=0)
                if twin.append_thin(stretch, header, Confirmation(stretch.position, "", 0.0), []):
                    twin.files.thin.make_durable()
                    twin.files.database.make_durable()
                    position = stretch.position
        return keep_checkout(self.folder, draft.path / "copy", f"{position.commit}-{position.chain[:4].hex()}")

    def clone(self, folder: Path, *, is_exact: bool) -> Position:
        """Slow. The new copy shares this one's tables. An exact one also has its recent rounds and its stamps."""

        def build(state: CopyState) -> Position:
            tables, tail = self.files.tables(state), Rounds.joined(self.files.tail(state.base, state.position))
            make_folder(folder)
            with closing(Files(folder, self.env)) as files:
                parts, runs = (_sealed_twin(files, state, each) for each in (tables.parts, tables.runs))
                twin = CopyState(state.position, parts, runs, state.base, state.tail_changes, state.tail_bytes)
                twin = replace(
                    twin, keep=state.keep, snapshot=state.snapshot, manifest=state.manifest, features=state.features
                )
                if is_exact:
                    recent = self._held_frames(state.position.round - self.env.tuning.kept_rounds, state.position)
                    frames = [frame for frame in recent if frame.round <= state.base.round] + tail.frames
                    twin, tail = replace(state, parts=parts, runs=runs), Rounds(frames, tail.attachments)
                files.database.create()
                files.database.swap(None, twin, tail)
                files.database.make_durable()
            return state.position

        return self.files.consistently(build)

    def disk_bytes(self) -> int:
        """Counts a file once however many links it has, here or in the machine's cache."""
        sizes = {}
        named = (self.folder / name for name in (STATE_FOLDER, THIN_FOLDER, DOWNLOADS))
        for folder in *named, *entries(self.folder / SHELVES):
            for path in entries(folder):
                with suppress(FileNotFoundError):
                    stat = path.stat()
                    sizes[stat.st_ino] = stat.st_blocks * 512 if path.suffix == ".pieces" else stat.st_size
        return sum(sizes.values())

    def fetched_bytes(self) -> int:
        """In the cache of what was fetched on demand, which the machine's checkouts share."""
        return self.files.piece_cache(self.files.state()).disk_bytes()

    def scratch(self) -> TableSet:
        """A place to `write_run` on. It is deleted when no longer referenced, or swept after a crash."""
        self.sweep()
        return self.files.new_table_set()

    def folded_parts(
        self, view: LocalView, imported: Sequence[Table] = (), stop: threading.Event | None = None
    ) -> list[Table]:
        """Slow. The view as parts alone, in key order. Their files stay while they are referenced.

        Upload `part.read()` and list `part.ref`. A part whose `ref.content` is in an older manifest need not be
        uploaded again. `imported` are runs to lay over the view, the last winning. Their records have version 0,
        and `PartRef.at_version` gives the parts' digests once the commit number is known.
        """
        if not view.is_whole:
            raise not_whole("This")
        table_set, stop = self.scratch(), stop or self.files.closed
        tables = with_tail_as_run(table_set, view)
        parts = fold(table_set, Tables(tables.parts, [*tables.runs, *imported]), stop)
        if not imported:
            require_digest(total_digest(part.ref for part in parts), view.position.digest)
        return parts


def _require_among(claim: Claim, frames: list[Frame]) -> None:
    chain = frames[claim.round - frames[0].round].chain
    if isinstance(claim, Owed) and claim.is_contradicted_by(chain):
        raise divergence.lost_write()
    if isinstance(claim, Position) and claim.chain != chain:
        raise divergence.other_history(claim)


def _with_rounds(state: CopyState, rounds: Rounds) -> CopyState:
    return replace(
        state,
        position=rounds.frames[-1].position(state.position.store_id),
        tail_changes=state.tail_changes + rounds.change_count,
        tail_bytes=state.tail_bytes + rounds.expanded_bytes,
        etag="",
        features=state.features.after(rounds.frames),
    )


def view_after(view: LocalView, rounds: Rounds) -> LocalView:
    """A view of a copy on demand, under the rounds that follow it."""
    from bucketlog.local.remote_attachments import with_outlined_rounds

    store_id = view.position.store_id
    layers = with_outlined_rounds(view.layers, rounds, store_id, cast(Holding, view.tables.holding))
    return LocalView(CopyStatus(rounds.frames[-1].position(store_id), "", None), view.tables, layers)


def _extended(layers: Sequence[AnyLayer], rounds: Rounds, state: CopyState, tables: Tables) -> list[AnyLayer]:
    if tables.holding is None:
        return with_rounds(layers, rounds)
    from bucketlog.local.remote_attachments import with_outlined_rounds

    return with_outlined_rounds(layers, rounds, state.position.store_id, tables.holding)


def _sealed_twin(files: Files, state: CopyState, tables: Sequence[Table]) -> str:
    if state.keep is None:
        return files.new_table_set().seal(tables)
    from bucketlog.local.remote_table import seal_on_demand

    return seal_on_demand(files.new_table_set(), tables)


def _check_digests(tables: Tables, state: CopyState) -> None:
    """A copy on demand lists a manifest's tables as they are, and a reset's add up only with its round."""
    if state.keep is None:
        require_digest(tables.digest, state.base.digest)


def _indexed_count(newest: tuple[CopyState, LocalView] | None) -> int:
    return sum(layer.indexed_count for layer in newest[1].layers) if newest else 0


def _check_files(files: Files, state: CopyState, thorough: bool, recount: bool, stop: threading.Event) -> None:
    tables = files.tables(state)
    recount &= state.keep is None
    changes = [rounds.changes() for rounds in files.tail(state.base, state.position) if recount]
    for table in *tables.parts, *tables.runs:
        if state.keep is None or not table.ref.key:
            table.check(thorough)
        elif cast(Remote, table).lacking(Need(ranges=kept_ranges(state.keep))):
            raise lost_piece(table.ref.key)
    _check_digests(tables, state)
    if thorough:
        files.database.check()
        if state.has_thin:
            files.thin.check(state)
    if recount:
        view = LocalView(state.status(""), tables)
        try:
            digest = recounted_digest(files.new_table_set(), tables, stop)
        except DiskError:  # workers are given their ranges in files, and the disk may be full
            digest = digest_of(view)
        require_digest(digest_after(view, digest, concatenate(changes)), state.position.digest)
