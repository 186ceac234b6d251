"""Descriptors 0, 1 and 2, which a program may have been started without."""

import os


def fill_closed_streams() -> None:
    """Opens /dev/null on each, or a socket or a checkout's file could become standard output and be printed to."""
    while (descriptor := os.open(os.devnull, os.O_RDWR)) <= 2:
        os.set_inheritable(descriptor, True)
    os.close(descriptor)


def is_open_stream(descriptor: int) -> bool:
    """False if it is closed, or if a file that the program opened for itself has since been given its number."""
    try:
        return os.get_inheritable(descriptor)
    except OSError:
        return False
