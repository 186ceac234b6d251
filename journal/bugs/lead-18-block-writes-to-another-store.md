# lead-18: a block writes to another store after its lease is lost

State: fixed

Found by: a model, as a [lead](../leads.md).

Showed: The write was saved, though the block's own store had already refused one.

Cause: A block's lease fences only its own store.

Fix: As for a command, such a write is refused once the process knows that the lease has ended. That covers the block's
own code, its pools' work and its labelled programs. The other store still cannot check the lease.

Cost: A lost block that reports its loss in another store must do so in `unfenced()`.

Test: `test_a_lost_lease_fences_its_own_work_on_any_store_but_not_another_block_nor_what_follows` in
`tests/leases/test_process_fences.py`.
