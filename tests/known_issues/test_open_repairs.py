"""An open bug in which a repair replaces a state that it cannot read, just as a neighbour adds to that."""

from contextlib import suppress

from open_bugs import expect, open_bug
from support.stalled_restores import RESTORING, damage_the_state

from bucketlog import Corrupt, Diverged
from bucketlog.api.database import checkout_of
from bucketlog.local.copy import LocalCopy
from bucketlog_lab.simulation import virtual
from bucketlog_lab.simulation.world import World


@open_bug("hasp-04")
@virtual
async def test_a_repair_does_not_pass_a_round_that_a_neighbour_appends_after_its_last_look():
    with World(tuning=RESTORING) as world:
        writer, node = [await world.start(name, follow=False, max_staleness=0) for name in ("writer", "laptop")]
        await writer.run(writer.db.put("first", 1))
        await node.run(node.db.sync())
        backup, twin = dict(world.bucket.objects), writer.machine.clone("twin")
        await writer.run(writer.db.put("lost", 1))
        reply, local, shown = checkout_of(writer.db).local.recent_frames(), checkout_of(node.db)._local, []
        writer.crash()
        world.bucket.objects = backup
        writer = await world.start(twin.name, follow=False)
        for n in range(2):
            await writer.run(writer.db.put("other", n))
        (neighbour := LocalCopy(local.folder, node.env)).status()
        restart = local.files.database.restart

        def stop_and_restart(*args, **options):
            with suppress(Corrupt, Diverged):
                neighbour.append(reply, {}, None)
                shown.append(neighbour.view().get(b"lost"))
            return restart(*args, **options)

        local.files.database.restart = stop_and_restart
        with suppress(Diverged):
            await node.run(await damage_the_state(node, writer))
            record = await node.run(node.db.get("lost"))
            expect(record.exists or not any(shown), "a record that the checkout had shown is absent")
