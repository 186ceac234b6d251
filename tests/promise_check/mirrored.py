"""Storms over a store whose mirror is lost, wiped, damaged, rolled back and unreachable as well."""

from promise_check.crowd import Crowd
from promise_check.storm import Storm

import bucketlog
from bucketlog_lab.store.mirror_faults import FAILURES, MirrorFaults

HARMS = [*FAILURES, "wiped", "damaged", "rolled back"]


class MirroredStorm(Storm):
    stalenesses = 0, 1, 3, 3, None  # a mirror can vouch for 3 s

    def __init__(self, world, seed):
        super().__init__(world, seed)
        self.mirror = MirrorFaults(world.store, self.random)
        self.harms, self.earlier = [], {}

    def create(self):
        super().create()
        with bucketlog.open(self.folder / "first") as db:
            db.set_mirror(self.world.store.express_url("storm"), copies=self.random.choice([1, 2]))

    def is_finished(self):
        return all(self.done[f"mirror {harm}"] for harm in HARMS)

    def _strike(self, has_small_disk):
        polls = self.world.store.stats().express().requests("GET", 206)  # since the store last restarted
        self.done["polls of the mirror"] = max(self.done["polls of the mirror"], polls)
        super()._strike(has_small_disk)

    def _calm(self):
        return super()._calm() + ["nobody polled the mirror"] * (not self.done["polls of the mirror"])

    def _draw_faults(self):
        """The mirror is left alone after each failure, so that the next finds it in use."""
        faults, earlier, self.earlier = super()._draw_faults(), self.earlier, self.mirror.objects()
        if any(fault.prefix for fault in self.faults):
            return faults
        self.harms = self.harms or self.random.sample(HARMS, len(HARMS))
        self.done[f"mirror {(harm := self.harms.pop())}"] += 1
        if harm == "wiped":
            self.mirror.wipe()
        elif harm == "damaged":
            self.mirror.damage()
        elif harm == "rolled back":
            self.mirror.put_back(earlier)
        else:
            site = self.random.choice([None, None, self.random.choice(self.members).site])
            faults.append(self.mirror.failure(harm, site))
        return faults


class MirroredCrowd(MirroredStorm, Crowd):
    pass
