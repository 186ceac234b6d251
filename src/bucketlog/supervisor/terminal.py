"""Lends the terminal to a command in another process group, as a shell does."""

import os
import signal
from contextlib import suppress


class Terminal:
    def __init__(self, group: int) -> None:
        self._group = group
        # In a pipeline the others may need the terminal, so there the command gets it only by asking.
        if os.isatty(0) and os.isatty(1):
            self._pass(os.getpgrp(), group)

    def on_pause(self, number: int) -> None:
        """The command was stopped by that signal."""
        own_group, wants_terminal = os.getpgrp(), number in (signal.SIGTTIN, signal.SIGTTOU)
        if not wants_terminal and not (number == signal.SIGTSTP and self.take_back()):
            return  # whoever stopped it can continue it
        if not wants_terminal or not self._pass(own_group, self._group):
            # Ctrl-Z, or a read from the background. Our shell must see us stop too; `fg` carries on from here.
            os.killpg(own_group, signal.SIGTSTP)
            self._pass(own_group, self._group)
        with suppress(ProcessLookupError):
            os.killpg(self._group, signal.SIGCONT)

    def take_back(self) -> bool:
        return self._pass(self._group, os.getpgrp())

    def _pass(self, owner: int, to: int) -> bool:
        """False unless there is a terminal and `owner` had it."""
        blocked = signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTTOU])
        try:
            with open("/dev/tty", "rb", buffering=0) as terminal:
                if os.tcgetpgrp(terminal.fileno()) != owner:
                    return False
                os.tcsetpgrp(terminal.fileno(), to)
                return True
        except OSError:
            return False
        finally:
            signal.pthread_sigmask(signal.SIG_SETMASK, blocked)
