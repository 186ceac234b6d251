"""Turns a file into one commit: it is cut into chunks of lines, each chunk is parsed and sorted into a run, and
the runs are committed, as ordinary writes if they are small and otherwise as a new snapshot.
"""
