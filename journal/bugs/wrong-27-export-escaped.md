# wrong-27: `export > f` changed values' bytes

State: partly fixed

**Found by** the `clients` tester, a model.

**Showed.** A value came back as other bytes, and one of 3.5 MB grew too large to import.

**Cause.** Standard output was always escaped as for a terminal.

**Fix.** It is escaped only if it is one.

**Cost.** A pipe may end in an import or on a screen, and the first must win. So `export | head` shows DEL, C1 and
bidirectional controls as they are stored. JSON still escapes ESC and the other C0 controls.

**Test.** `test_an_export_is_escaped_only_for_a_terminal`.

Still open: A piped export passes C1 controls to whatever shows it. Nothing more was tried. Escaping them again needs an
import that restores the value's own bytes. The test of this is in `tests/known_issues/test_open_exposed_values.py`.
