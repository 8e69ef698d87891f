# A first-order map of SCRIP was refused as second order

`values7/03`

**Found by** an independent tester (a model) of the fixes to values.

**How it showed.** A map by `cdo genscon` from an Arctic grid ended the run at the first read with an invalid source
beside the pole. The message advised a map of first order, which it was. 0.4.0 finished that run.

**Cause.** The fix of `reports/12` took any conservative map with a sizeable negative weight for second order. SCRIP's
line integrals leave such weights at a pole, here -0.009.

**Fix.** SCRIP keeps its second order in further weights, so a map that it made is never refused for this. It is known by
`conventions = "SCRIP"`, or by those weights: three columns, or `S2`. Totals still take the grids' own overlaps through it.

**Not taken.** The tester proposed to go by the layout. But ESMF's second-order maps are renamed into it for OASIS.

**Cost.** Beside an absent source such a negative weight is dropped, as in 0.4.0, so the integral is off by about the map's own error.

**Test.** `test_scrips_weights_are_of_first_order_though_one_is_negative`.
