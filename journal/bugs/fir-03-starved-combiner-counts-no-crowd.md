# fir-03: a starved combiner takes its crowd for a calm log

State: fixed

Found by: a model, whose test of it then fixed the count at twelve. A tester took that out again.

Showed: In 3 seeds of 24, a combiner that ran for a tenth of the time did not hand its crowd on.

Cause: It heard few writers between its pauses, and only the combiner of a crowd resigns for starvation.

Fix: Its count does not fall while it is starved. An heir's does, or a host that stays full would keep a crowd's pace for ever.

Test: `test_a_starved_combiner_gives_way`, in `tests/writer/test_crowds.py`.
