# seed-02: the simulation cannot judge a recovery that a write overtook

State: open

Found by: one of 500 fresh mixed seeds, 910313 at e2868d4.

Showed: "two live stores", though both were one place. A spare was stored just as a recovery landed. The recovery saw that,
and stopped the store for another, as it should.

Cause: The simulation allows a stop notice only after a rival round. With that notice allowed, it objects that the second
recovery left out the first one's commit. So the rest of that run is unjudged.

Tried: No more than that.

Left to try: Take an overtaken recovery out of the simulation's log, as a rival that loses is.

Test: none. It takes a seed, and any change of timing moves that.
