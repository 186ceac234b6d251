"""Lets a process that has a checkout open run its short commands, which spares them imports, keys and a connection.

It is only a shortcut. The host gives a whole answer, or the caller does the work itself, so every wait, error and
interruption is still the caller's own. No write lands twice:

1. The host sends a write under an id only once it has put that id in the caller's socket.
2. To give up, the caller shuts the socket, so that the kernel lets nothing more in, and then reads what is there.
3. So the caller knows the one id that may be alive, and has the log settle it before it writes anything.

Nor does one land out of order. The host first puts the id in the caller's `note`, which outlives a killed caller.

`caller`, `line` and `note` run before anything else is imported, and so use only modules that are built into Python.
"""
