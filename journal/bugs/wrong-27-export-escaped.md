# wrong-27: `export > f` changed values' bytes

State: fixed

**Found by** the `clients` tester, a model.

**Showed.** A value came back as other bytes, and one of 3.5 MB grew too large to import.

**Cause.** Standard output was always escaped as for a terminal.

**Fix.** It is escaped only if it is one.

**Cost.** A pipe may end in an import or on a screen, and the first must win. So `export | head` shows DEL, C1 and
bidirectional controls as they are stored. JSON still escapes ESC and the other C0 controls.

**Test.** `test_an_export_is_escaped_only_for_a_terminal`.
