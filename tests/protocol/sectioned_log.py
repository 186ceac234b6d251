"""A log whose rounds get sections as a combiner's do, and a plain statement of what each should hold."""

import re
from random import Random

from msgspec import json
from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from bucketlog.protocol.channels import CHANNELS_KEY, Channel, Channels
from bucketlog.protocol.frames import Draft, Note, Verdict
from bucketlog.protocol.head import HEADER_ROOM, CombinerInfo, first_head
from bucketlog.protocol.outlines import AttachmentOutline
from bucketlog.protocol.position import genesis
from bucketlog.protocol.records import Changes, Writes
from bucketlog.protocol.sections import read_directory
from bucketlog.tuning import Tuning
from bucketlog.writer.round.section_keeper import SectionKeeper

DECLARED = {"teams": Channel(["teams/*/", "flags/"], 4), "pay": Channel(["pay/", "teams/a/", "flags/on/"])}
PREFIXES = [b"teams/a/", b"teams/b/", b"teams/cc/", b"teams/", b"flags/", b"flags/on/", b"pay/", b"pa", b"other/"]
SYSTEM_PREFIXES = [b"\xffjobs/id/", b"\xffleases/lock/", b"\xffexpiry/", b"\xfflease-recovery"]


def belongs(key, channel, slot):
    if key.startswith(b"\xff"):
        return not key.startswith((b"\xffjobs/", b"\xffleases/"))
    for prefix in channel.prefixes:
        pattern = re.escape(prefix.encode()).replace(rb"\*", rb"([^/]*)")
        if (found := re.match(pattern, key)) and all(
            xxh3_64_intdigest(n) % channel.slots == slot for n in found.groups()
        ):
            return True
    return False


class SectionedLog:
    def __init__(self, seed=0, declared=DECLARED, store=b"s" * 16, **tuned):
        self.random, self.declared = Random(seed), declared
        self.tuning = Tuning(**{"sections_from_bytes_per_s": 0, "sections_after_s": 0, **tuned})
        self.keeper = SectionKeeper(self.tuning)
        self.heads = [replace(first_head(genesis(store, b"l" * 8, 100.0)), combining=CombinerInfo(b"c" * 8))]
        self.frames, self.attached = {}, {}  # by round; by the object's key

    def get(self, key):
        return (json.encode(self.declared), 1) if key == CHANNELS_KEY and self.declared else None

    @property
    def head(self):
        return self.heads[-1]

    @property
    def channels(self):
        return Channels.of(self)

    @property
    def rows(self):
        return read_directory(self.head.encode()[HEADER_ROOM:])

    def add(self, *commits, pause_s=0.1, index=None, is_reset=False):
        """Each commit is a dict, or `Writes` for an attachment."""
        head, at = self.head, self.head.position
        draft = Draft(at.lineage, at.commit, at.digest, carried=Changes() if is_reset else None)
        for commit in commits:
            note = Note()
            if isinstance(commit, Writes):
                note = Note(attachment=f"attached/{draft.commit}", outline=AttachmentOutline.of(commit, b""))
                self.attached[note.attachment], commit = commit, {}
            draft.decide(self.random.randbytes(16), Verdict.COMMITTED, note)
            draft.changes.extend(list(commit), list(commit.values()), [draft.commit] * len(commit))
        frame = self.frames[at.round + 1] = draft.frame(at, at.time + (pause_s if at.round else 1))
        index = replace(index or head.index, sealed_through=at.round)
        layout = self.keeper.after(head, frame, draft.changes, index, self)
        head = head.then(frame, index, head.combining, self.tuning, layout.sections_end)
        self.heads.append(replace(head, sections=layout.encode(head.header())) if layout.sections_end else head)
        return self.head

    def random_commit(self):
        random = self.random
        prefixes = random.sample(PREFIXES + SYSTEM_PREFIXES, random.randint(1, 2))
        keys = {random.choice(prefixes) + b"%d" % random.randrange(30) for _ in range(random.randint(1, 12))}
        size = random.choice([1, 1, 1, 30, 300, 2500])
        values = [None if random.random() < 0.3 else random.randbytes(size) for _ in keys]
        return Writes(sorted(keys), values) if random.random() < 0.1 else dict(zip(sorted(keys), values, strict=True))

    def add_random(self, rounds):
        for _ in range(rounds):
            commits = [self.random_commit() for _ in range(self.random.choice([0, 1, 1, 3]))]
            self.add(*commits, pause_s=self.random.choice([0.05, 0.1, 0.5, 3]))
        return self

    def changes_of(self, round):
        """Its rows, with those of its attachments."""
        frame, rows = self.frames[round], []
        inline = frame.inline_changes()
        for commit, note in frame.commit_notes():
            writes = self.attached.get(note.attachment, Writes())
            rows += [(key, value, commit) for key, value in zip(writes.keys, writes.values, strict=True)]
            rows += [row for row in zip(inline.keys, inline.values, inline.versions, strict=True) if row[2] == commit]
        return rows

    def due(self, round, *scopes):
        holds = [(self.declared[scope.channel], scope.slot) for scope in scopes]
        return [row for row in self.changes_of(round) if any(belongs(row[0], *each) for each in holds)]
