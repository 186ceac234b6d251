"""The holder's side of a lease: its deadline is kept ahead by renewals."""
