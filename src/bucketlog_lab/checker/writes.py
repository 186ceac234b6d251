"""Each write took effect once if saved, never if refused, and only where its preconditions held."""

from collections import defaultdict

from bucketlog_lab.checker.events import BucketLost, Logged, Reply, Sent, Started
from bucketlog_lab.checker.history import History
from bucketlog_lab.checker.model import Model

_SURELY_UNDER_WAY_S = 3.0  # by when a call has read `head`, or can tell by the dates that a rewind came after it


def check_writes(history: History, model: Model) -> None:
    for sent in history.sent.values():
        commits = history.commits_of.get(sent.id, [])
        kept = [commit for commit in commits if not history.is_lost(commit)]
        if len(kept) > 1:
            history.fail("applied twice", f"{sent} is commits {kept}")
        for reply in history.replies.get(sent.id, ()):
            if reply.status == "refused" and kept:
                history.fail("refused write applied", f"{reply}, but it is commit {kept[0]}")
            elif reply.error == "Conflict" and not _could_conflict(history, model, sent, reply):
                history.fail("groundless conflict", f"{reply}, but the preconditions of {sent} held throughout")
            elif reply.status == "saved" and reply.commit in commits:
                _check_effects(history, model, sent, reply)
        for commit in commits:
            _check_commit(history, model, history.write_at[commit], commit)
    _check_callers_order(history)
    _check_recoveries(history)


def _check_commit(history: History, model: Model, sent: Sent, commit: int) -> None:
    if commit <= (earlier := history.reported_before(sent.at)):
        history.fail("real-time order", f"{sent} is commit {commit}, but {earlier} existed before it was sent")
    _check_lineage(history, model, sent, commit)
    for key, version in sent.expect.items():
        if (true := model.version(key, commit - 1)) != version:
            history.fail("precondition ignored", f"{sent} is commit {commit}, but {key!r} had version {true}")
    for key in sent.at_least | sent.at_most:
        if model.breaks_bound(sent, key, commit - 1):
            history.fail("bound ignored", f"{sent} is commit {commit}, but {key!r} was {model.get(key, commit - 1)}")
    for key in {*sent.where, *sent.exists}:
        if model.fails_condition(sent, key, commit - 1):
            was = model.get(key, commit - 1)
            history.fail("precondition ignored", f"{sent} is commit {commit}, but {key!r} was {was}")
    for seen in sent.seen:
        if mismatch := model.mismatch(seen, commit - 1):
            history.fail("not serializable", f"transaction {sent.id} is commit {commit}, but {mismatch}")
    entry = history.log.get(commit)
    if entry is not None and entry.rewound_to != sent.rewinds_to:
        history.fail("wrong changes", f"{sent} is logged as {entry}")
    if entry is not None and entry.put is not None and commit not in model.resets:
        changes = model.changes[commit]
        put = {key: record[0] for key, record in changes.items() if record}
        may_delete = changes.keys() - put.keys()
        must_delete = {key for key in may_delete if model.get(key, commit - 1)}
        if entry.put != put or not must_delete <= set(entry.delete) <= may_delete:
            history.fail("wrong sum" if sent.add else "wrong changes", f"{sent} should put {put}, but is {entry}")


def _check_lineage(history: History, model: Model, sent: Sent, commit: int) -> None:
    """Jobs are not rewound, so their results may pass a rewind. A frozen process may not have begun its call."""
    thaws = (
        frozen.at for frozen in history.freezes.get(sent.checkout, ()) if frozen.began <= sent.at + _SURELY_UNDER_WAY_S
    )
    under_way_at = max([sent.at, *thaws]) + _SURELY_UNDER_WAY_S + history.clock_error_s
    for reset in () if sent.job else model.resets:
        rewind = history.write_at.get(reset)
        if rewind and reset < commit and rewind.at > under_way_at and not history.is_lost(reset):
            history.fail("passed a rewind", f"{sent} is commit {commit}, after the later {rewind}")


def _check_effects(history: History, model: Model, sent: Sent, reply: Reply) -> None:
    totals = {key: record[0] for key in sent.add if (record := model.get(key, reply.commit))}
    if reply.totals not in (None, totals):
        history.fail("wrong sum", f"{reply}, but the totals of {sent} were {totals}")
    doomed = set(model.doomed(sent, reply.commit - 1))
    if sent.delete_prefix and reply.deleted not in (None, len(doomed)):
        history.fail("wrong count", f"{reply}, but the prefixes of {sent} deleted {sorted(doomed)}")


def _could_conflict(history: History, model: Model, sent: Sent, reply: Reply) -> bool:
    """Whether a precondition was false at some moment of the call, or the lineage changed unknown to the writer."""
    first, end = history.reported_before(sent.at), history.first_commit_after(reply.at)
    shown = history.shown_before(sent.checkout, sent.at)
    losses = history.all(BucketLost)
    if sent.seen or losses or any(shown < commit < end for commit in model.resets):
        return True

    if (reverted := sent.reverts) is not None:
        # A reset that discarded the commit has decided its keys anew, even where it left one absent.
        at = end - 1
        for reset, back_to in reversed(model.resets.items()):
            at = back_to if reverted < reset <= at else at
        keys = model.changes.get(reverted, ())
        return any(at < reverted or model.commits_changing(key, reverted, end) for key in keys)

    def moments(key: str) -> list[int]:
        return [first, *model.commits_changing(key, first, end)]

    was_unmet = any(model.version(key, at) != version for key, version in sent.expect.items() for at in moments(key))
    was_unmet |= any(model.fails_condition(sent, key, at) for key in [*sent.where, *sent.exists] for at in moments(key))
    was_unmet |= any(model.edited(sent, key, at) is None for key in sent.append | sent.remove for at in moments(key))
    numbers = sent.add | sent.at_least | sent.at_most
    return was_unmet or any(model.breaks_bound(sent, key, at) for key in numbers for at in moments(key))


def _check_callers_order(history: History) -> None:
    """A write that its caller gave up on may land late, but not after one that the same process sent afterwards."""
    landed: dict[str, list[tuple[int, Sent]]] = defaultdict(list)
    for commit, sent in history.write_at.items():
        if sent.process and not history.is_lost(commit):
            landed[sent.process].append((commit, sent))
    for writes in landed.values():
        for commit, sent in writes:
            if (replies := history.replies.get(sent.id)) and replies[0].status == "unknown":
                for earlier, later in writes:
                    if earlier < commit and later.at >= replies[0].at and later.at > sent.at:
                        history.fail("caller's order", f"{sent} is commit {commit}, but the later {later} is {earlier}")


def _check_recoveries(history: History) -> None:
    """A recovery may drop commits only if the bucket lost them, and only those that the recovering checkout lacked."""
    previous_at = float("-inf")
    for entry in history.all(Logged):
        if entry.recovered_from is None or history.log[entry.commit] is not entry:
            continue
        losses = [loss for loss in history.all(BucketLost) if previous_at <= loss.at <= entry.at]
        owed = [loss.keeps for loss in losses] or list(history.log)
        if losses and all(loss.keeps_saved for loss in losses):
            owed += [reply.commit for reply in history.all(Reply) if reply.status == "saved"]
            owed += [started.generation for started in history.all(Started)]
        must_keep = max((commit for commit in owed if commit < entry.commit), default=0)
        if entry.recovered_from < must_keep:
            history.fail("saved write lost", f"{entry} should have kept commit {must_keep}")
        if entry.commit <= history.reported_before(entry.at):
            history.fail("one order", f"{entry} reuses commit numbers")
        previous_at = entry.at
