# pins-01: `get` raises `NotFetched` under a prefix that the view has fetched

State: fixed

Found by: reading, while tracing stalls-17.

Showed: In an async view of a checkout on demand, `await view.fetch(prefix="k/2")` and then `view.get` of each key under
it raised `NotFetched`. It needs a large commit in the tail that reaches the prefix. It is an error, never a wrong answer.

Cause: `fetch` reads a prefix as a scan does, and a scan needs no filters. A `get` asks each attachment's filter first.

Fix: `view.fetch` also fetches the filters of the attachments that reach its prefix. A scan still does not. Reading a held page without
the filter is simpler, but would make every `get` after a scan decode a page of each attachment.

Test: `test_an_async_view_gets_any_key_under_a_prefix_that_it_has_fetched`, in `tests/on_demand/test_on_demand_interfaces.py`.
