# pins-01: `get` raises `NotFetched` under a prefix that the view has fetched

State: open

Found by: reading, while tracing stalls-17.

Showed: In an async view of a checkout on demand, `await view.fetch(prefix="k/2")` and then `view.get` of each key under
it raised `NotFetched`. It needs a large commit in the tail that reaches the prefix. It is an error, never a wrong answer.

Cause: `fetch` reads a prefix as a scan does, and a scan needs no filters. A `get` asks each attachment's filter first.

Tried: No fix.

Left to try: Let `view.fetch` also fetch the filters of the attachments that reach its prefix. Reading a held page without
the filter is simpler, but would make every `get` after a scan decode a page of each attachment.

Test: none. A throw-away test on `varied_store` showed it.
