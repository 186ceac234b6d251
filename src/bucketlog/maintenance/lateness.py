"""Whether records or history are kept too long, for want of a machine that has counted their age."""

from bucketlog.checkout import Checkout
from bucketlog.maintenance.ages.rule import Ages
from bucketlog.maintenance.expiry.expired import Expired
from bucketlog.maintenance.waiting import must_download
from bucketlog.protocol.dates import dates_in
from bucketlog.protocol.expiry import ranges_of, rules_in, timed_rules
from bucketlog.protocol.head import Head


async def is_late(checkout: Checkout, head: Head) -> bool:
    """It reads none of the log and only the start of a large prefix, so it may miss a little lateness."""
    ages, index = Ages(checkout, head), head.index
    if any(ref.is_base and ages.is_held_back(index.history_s, ref.time, ref.commit) for ref in index.snapshots[1:]):
        return True
    rules, dates = await checkout.read_as_is(lambda view: (rules_in(view), dates_in(view)))
    marks = [*dates, *((ref.last_commit, ref.last_time) for ref in index.segments)]
    marks += [(frame.commit, frame.time) for frame in head.frames]
    for prefix, keep_s in timed_rules(rules):
        if horizon := max((commit for commit, time in marks if ages.is_held_back(keep_s, time, commit)), default=0):
            if must_download(checkout, ranges_of(rules, prefix)):
                continue
            found, _ = await Expired(checkout, rules, prefix, horizon).batch_from(b"", most=1)
            if found:
                return True
    return False
