# Snapshots were taken for means

`values5/02`

**Found by** an independent tester (a model) of the fixes to values and files.

**How it showed.** Snapshots dated at the ends of their bounds came half an interval early once they were thinned, or had
a climatology taken off. No release had it.

**Cause.** The fix of `values3/05` took any series for a climatology if its bounds had gaps, or its history had `ymonmean` anywhere.

**Fix.** The history counts only if the file fits in one cycle, and no later operator combines two files. Gaps count only
with `--cycle`, and if they are at most half as long as the bounds, which no thinning leaves. Asking for `--cycle` alone
would not do: a thinned year may be repeated too.

**Cost.** None to speak of.

**Test.** `test_snapshots_stay_at_the_ends_of_their_bounds`, `test_a_series_of_two_years_is_no_climatology_whatever_its_history`.
