# A run that 0.6.0 had left in `archive31/07`'s state named no way out

**Found by** an independent tester (a model) of the fixes to cuts, as a lead.

**How it showed.** 0.6.0 gave an archiver of means checkpoints, and a model crashed before the next cut. After the upgrade each job still
ended with "The run cannot go back to t=40. It keeps t=0". Undoing the edit is refused once a model has put past the cut.

**Cause.** 0.6.0's edit left out the steps that the cut needs, so the brokers lack them. The run as it stood before the edit still has that cut,
and `gridlink rewind` on the stopped run makes the edit again from there. The message denied that the cut was kept.

**Fix.** The error names `gridlink down` and `gridlink rewind`, as for any cut from before an edit. The job does not do that by itself.
`gridlink rewind` also said where each component begins by the edit as first made. It now goes by the edit as made again.

**Cost.** None.

**Test.** tests/runs/test_stuck_after_an_edit_by_0_6_0.py, on a folder that 0.6.0 wrote. It was seen to fail without either half of the fix.
