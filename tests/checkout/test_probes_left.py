"""What an interrupted `doctor` leaves is no trace of a store."""

from support.places import BACKUP

from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@virtual
async def test_doctors_probes_do_not_keep_a_place_from_being_used():
    with World() as world:
        place = world.bucket.place(BACKUP)
        for folder in "inbox", "leases":
            place.write(f"{folder}/probe/{'0' * 24}", b"doctor")
        a = await world.start("a")
        saved = await a.db.put("k", 1)
        assert (await a.db.backup(BACKUP)).commit == saved.commit
