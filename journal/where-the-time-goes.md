# Where the time goes

## The questions

Runs on one host of 32 cores have left two questions that only more machines can answer.

1. `sustained` fills that host's cores at 1,327 commits a second, where [the simulation](confirming-once.md) gives 3,650. What do it and `burst` reach when cores are not the limit, and what binds then?
   Twenty hosts of 8 cores [were enough for format 3](format-3-on-separate-machines.md). `everyday` runs there too, since its peaks also fill one host.
2. Ten thousand checkouts do not fit in one host's memory, and [the scale model](a-model-that-throttles.md) predicts that they collapse under the bucket's read limit. Does a real fleet match the model?
