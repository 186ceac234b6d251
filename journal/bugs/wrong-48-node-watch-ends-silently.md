# wrong-48: a Node watch hears nothing when `serve` dies

State: fixed

Found by: a tester, a model.

Showed: The watch got no change and no error, and the program exited 0.

Cause: The client knew only of unanswered calls.

Fix: It keeps its open watches, and gives each an `error`. It also ignores a last line that was cut short.

Cost: None.

Test: `test_only_open_watches_get_an_error_when_serve_dies` in `tests/docs/test_node_client.py`.
