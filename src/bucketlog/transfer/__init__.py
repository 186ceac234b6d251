"""Import and export. A file is cut into chunks, each is sorted into a run, and the runs become one commit."""
