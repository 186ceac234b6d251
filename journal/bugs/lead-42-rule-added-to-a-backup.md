# lead-42: a backup does not notice a lifecycle rule that came after the first

State: fixed

**Found by** a model, from reading the code. A test then showed it.

**Showed.** `backup` succeeded at a place whose objects a rule would delete after 30 days.

**Cause.** Only a new place was checked. Later backups leave unchanged objects alone, so those age until the rule takes them.

**Fix.** Every backup reads the rules, and looks for an expiry date on `head`. It is refused as the first would be. That costs
two GETs.

**Test.** `test_a_backup_is_refused_once_a_rule_threatens_its_place`.
