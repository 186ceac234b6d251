# glance-01: decided posts passed for a crowd, and writes waited 25 s

Seed 26 of `test_every_write_is_decided_within_its_bound_in_a_random_fleet` found it, once a quicker join had shifted its random draws.
Six of its eight writers end after each write. Each claimed the combiner's role, made one round and vanished, so nobody deleted
the decided posts. When they filled the one page that a claimant lists, it guessed a crowd of 400. In a crowd a claimant swaps before it
reads the inbox, so each later round saved only its maker's write, and passed the guess on.

A claimant now lists on while few of the posts that it has seen are undecided. That seed's longest wait is a quarter of its bound.
