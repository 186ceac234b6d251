# jetty-03: a runner that alone cannot commit gives up its finished jobs a few at a time

State: open

Found by: the tester `jetty`, a model.

Showed: They went every 32 s. At worst, 4 of 16 were still `running` after 285 s.

Cause: What dune-10 left. It was not traced.

Fix: None was tried.

Test: none. It was found too late for one to be written.
