# Searching for spent files

## The problem

Once a shard has more than seven files, as after a checkpoint, its ticks search for those that no blob needs. Each search encodes the whole state.
Most found nothing, since nothing had been released or written since the last.

## The method

`benchmarks.working --size local --fraction 0.25 --steps 36 --step-seconds 0.3 --checkpoint-steps 12`, with each function timed by its thread's processor clock.
Three old and three new runs went at once, on a loaded host. None had ended after 70 s, when they were interrupted; one run alone takes 30 s.
So ticks weigh more here than in a usual run. Figures are ms in one run, summed over its three brokers.

| Change, by its own function's time | Before | After | Verdict |
| --- | --- | --- | --- |
| Search after a release or a new file, or else every 10 s | 49, 40, 41 | 14, 12, 14 | Kept |
| [A rank takes the bounds of the rank before it, if their cases are equal](paths/shared-bounds.patch) | 18, 15, 19 | 19, 16, 18 | No. These shards have few ranks; larger ones were not tried |

The first gains 0.5% of the brokers' time, set-up included, which is lost in the noise: 6,331, 6,101 and 6,841 became 6,283, 6,519 and 6,253.
Its cost is that a file which is spent with no release, as by a fold, may stay 10 s longer.

## What is left

| | ms |
| --- | --- |
| Writing batches | 307–359 |
| Ticks | 536–562 |
| Of which: reading the free memory and the cgroups' limits, each second | 110–121 |
| The readers' ticks | 57–58 |
| Looking whether a write-ahead is due | 45–47 |
| Choosing blobs to scrub; reading them was not timed | 9–12 |
