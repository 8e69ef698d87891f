# After one model had finished, an exact model's crash rewound everything

`cuts21/09`

**Found by** an independent tester (a model) of the fixes to cuts and rewinds.

**How it showed.** A crash on day 195 went back to day 10. No release had this.

**Cause.** Once the cuts had ended, every model's join was refused. Only the closed one's return could complete a cut
that lacks its copies.

**Fix.** Only that one is refused.

**Cost.** None.

**Test.** `test_an_exact_model_restarts_alone_though_the_cuts_have_ended`, in
`tests/runs/test_nothing_after_the_cut_is_final.py`.
