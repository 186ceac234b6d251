"""A combiner's listener by itself, for tests of what it finds."""

from bucketlog.protocol.head import CombinerInfo
from bucketlog.protocol.judge import RecentRounds
from bucketlog.tasks import Children, Flag
from bucketlog.writer.inbox.listener import Listener
from bucketlog.writer.inbox.place import Inbox
from bucketlog.writer.policy.vocabulary import InboxMode


def start_listening(checkout, at, inbox_mode=InboxMode.SERVE):
    listener = Listener(checkout.client, Inbox(checkout.client), at.store_id, (), Children(), Flag())
    listener.recent = RecentRounds(at)
    listener.listen(inbox_mode, CombinerInfo())
    return listener


def waiting_at(listener, time):
    listener.room.prune(listener.recent, time)
    return listener.room.proposals()
