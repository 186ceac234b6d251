"""One call's writes, from when they are made until the log has decided them."""
