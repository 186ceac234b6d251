"""Questions about the records of one view: filters, chosen fields, totals and names. `search` ties them together."""
