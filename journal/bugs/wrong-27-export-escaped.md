# wrong-27: `export > f` changed values' bytes

State: partly fixed

**Found by** the `clients` tester, a model.

**Showed.** A value came back as other bytes, and one of 3.5 MB grew too large to import.

**Cause.** Standard output was always escaped as for a terminal.

**Fix.** It is escaped only if it is one.

**Cost.** A pipe may end in an import or on a screen, and the first must win. So `export | head` shows DEL, C1 and
bidirectional controls as they are stored. JSON still escapes ESC and the other C0 controls.

**Test.** `test_an_export_is_escaped_only_for_a_terminal`.

Still open: A piped export passes C1 controls to whatever shows it. Escaping them again was tried: the import stores the
escape, so the value has other bytes. Undoing escapes on import would instead change values that were stored with them.
U+0090 has two stored spellings and one safe one, so no spelling alone can keep both promises. What is left is a mark on
each line, which was not built: it changes the format, older imports would ignore it, and CSV has no escapes at all.
The test of this is in `tests/known_issues/test_open_exposed_values.py`.
