# Format 3 on separate machines

## The questions

Two thousand checkouts [fill one host's 32 cores](format-3-on-one-host.md) at every peak, so its tails and bursts measure the host. Ten thousand do not fit in its memory,
and it cannot lose power in part. Only separate machines can answer these:

1. With CPU to spare, what binds the reference fleet's bursts and its sustained rate, with one bucket and with a mirror? Twenty hosts of 8 cores give five times the one host's.
2. Do the reference fleet and 10,000 checkouts meet their targets for visibility and the bill, in turn with 0.2.3? The mirror has run only as a scale model.
3. Does the large fleet meet its targets when its writers are a real crowd, and hundreds of laptops share each link?
4. What do the slowest requests see when, at the peak, the combiner's machine loses power, a third of the runners are cut off, or the mirror's zone goes?
