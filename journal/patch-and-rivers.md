# Patch recovery, and rivers

## Patch

From 5° to 1°, a wind stress's gradient was off by 12% with `bilinear`. Each source cell now gets one quadratic through
its own value, and the bilinear weights blend them. That needs no new search, and reaches one cell further.

The first guess was that damping the fit would keep the weights small at any coast. It did not. These are the largest
sum of a row's absolute weights on random masks, and the mean error from a tripolar grid:

| Least pivot, damping, farthest reach | Largest sum | Mean error |
| --- | --- | --- |
| 0.02, 0.02, 2 | 14.7 | 1.01e-3 |
| 0.05, 0.05, 1.5 (chosen) | 10.7 | 1.09e-3 |
| 0.05, 0.2, 1.5 | 10.7 | 1.12e-3 |

So a row whose sum is over 5 stays bilinear. The mean error is of third order.

A grid's pole was at first treated as a coast, since the cells that meet there are not all neighbours. Beyond the last
row's centres the quadratics then extrapolated, and were three times worse than bilinear: 4.1e-3 against 1.4e-3, from 5°.
Each polar cell now also fits the cell opposite, and that error is 1.5e-5.

## Strays

Every consumer rank registered its whole grid, which cost a broker 125 bytes for each cell of it. A shard now asks the
shards that border its catchment for their rims and their cells near its own; `plan/rivers/surroundings.py` says why
those suffice. Asking for their whole registrations would be simpler, but with eight shards that is nearly the whole
grid. Rims are cut in bins of 0.5°, so a shard only a few degrees across is all rim.

## Spread and fluxes

`spread` applies to all that a cell receives. If only strays were spread, a river whose mouth overlaps a sea cell would
still arrive in that one cell. The division by area is in the weights, so that it costs a get nothing.
