"""Makes files that were built beside the live copy take its place, in one step."""

from collections.abc import Collection

from msgspec.structs import replace

from bucketlog.errors import Corrupt
from bucketlog.local.claims import Claim, Unproved
from bucketlog.local.copy import LocalCopy
from bucketlog.local.damage_note import take_damage_note
from bucketlog.local.holding import Keep
from bucketlog.local.state import Confirmation, CopyState
from bucketlog.local.tail import Rounds


def switch_to(
    local: LocalCopy,
    built: CopyState,
    rounds: Rounds,
    confirmation: Confirmation | None,
    proved: Collection[Claim] | None,
    *,
    repair: bool,
    replaces: Keep | None = None,
) -> bool:
    """`rounds` end at the new state's position. False if the live copy has moved on, and cannot be replaced.

    A copy on demand takes the place only of one that keeps the same prefixes, or those that it `replaces`.
    Raises `Unproved` if it would pass any claim but those that are `proved`. With None, it passes any.
    """
    database, position, boot_id = local.files.database, built.position, local.env.boot_id()
    while True:
        held = _readable_state(local, position.store_id, repair)
        state, later = built, Rounds()
        if held and held.began_after(confirmation, boot_id):
            raise local.joined_again()
        if held and held.has_thin and confirmation and held.is_diverged_since(confirmation, boot_id) and not repair:
            return False
        if held and built.keep is not None and (held.keep is None or held.keep not in (built.keep, replaces)):
            return False
        if held and (held.position.commit, held.position.round) >= (position.commit, position.round):
            if held.position.round == position.round and held.position != position:
                raise local.diverged(position.round)
            if not repair and held.keep is None:
                return False
            try:  # rounds that arrived meanwhile are carried over
                later = Rounds.joined(local.files.tail(position, held.position))
            except Corrupt:
                return False
            if any(frame.is_reset for frame in later.frames) or not later.suffice_for(built.keep):
                return False
            sizes = built.tail_changes + later.change_count, built.tail_bytes + later.expanded_bytes
            state = replace(held.with_tables_of(built), tail_changes=sizes[0], tail_bytes=sizes[1])
        purged = [held.purged_round] if held else [frame.round - 1 for frame in rounds.frames[:1]]
        began = held.began if held else (boot_id, confirmation.sent_at) if confirmation else None
        has_thin = held is not None and held.has_thin  # even a full copy answers no read until it has passed them
        state = replace(state, began=began, has_thin=has_thin).confirmed(confirmation, boot_id)
        # Its own files may be newer than the history, but the machine's cache need not be.
        state = replace(state, purged_round=min([built.folded_round, state.history_round, *purged]))
        claims = local.claims.set_out(held, position)
        if proved is not None and (unproved := [claim for claim in claims if claim not in proved]):
            raise Unproved(unproved)
        may_replace = repair or held is None  # with no position, nothing is lost and no repair could reach it
        if database.restart(held, state, Rounds.joined([rounds, later]), may_replace=may_replace):
            database.make_durable()
            if repair and has_thin:
                local.files.thin.drop_if_damaged(state)
            if repair:
                take_damage_note(local.folder)
            if held is None:  # a checkout that is thrown away never hears of an erasure, so the next one acts on it
                local.files.piece_cache(state).erase_before(state.history_round)
            return True


def _readable_state(local: LocalCopy, store_id: bytes, repair: bool) -> CopyState | None:
    try:
        held = local.files.database.state()
    except Corrupt:
        if not repair:
            raise
        return None
    if held and held.position.store_id != store_id:
        raise local.diverged(0)
    return held
