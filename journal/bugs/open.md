# Open bugs that have no file of their own

The README's known issues list every open bug. What a fix has left is in that bug's file. The tests are in
[tests/known_issues/](../../tests/known_issues). All testers here were independent models.

| Name | Found by | How it shows | Cause | Tried |
| --- | --- | --- | --- | --- |
| `core5/02` | A tester of the core's fixes | A backup of a running synced run, restored in place with `rsync -a --delete`, gives `DataLost`. After `down` and `up` it goes on | Its logs were read before its marks. A backup is told from a cut log by the token's `ctime` (`disks3/01`), and `rsync` leaves the token alone | No fix was tried. Ignoring the marks there would let a cut log beside an old disk pass in silence |
| `values2/01` (rest) | A tester of values and files | Some shards of a run of 0.4.0 keep its weights, and warn, while others have the right ones | The right ones need steps that were let go | `--redecompose` corrects them once no read would lack cells. It is not automatic |
| `known/26`, `known/31` | Runs of 0.4.0 on about 1,000 machines | A dense schedule gave no first frames, and brokers outlived SIGTERM | Not known | Neither showed on one host, with up to 350 and 200 brokers. No test |
| `values5/05` | A tester of values and files | Through a map of CDO between unlike grids, an extensive field loses 0.4% of its sum | CDO takes some edges for parallels that are great circles here, so some overlaps have no link | Only on paper. Scaling each source needs the whole target grid, which a rank with polygons does not give. Adding the links needs other producer ranks than stored runs kept steps for |
| `values5/09` | A tester of values and files | After `gc.freeze()`, a get changes a mask that an earlier get's array shares | `gc.get_objects()` leaves out frozen objects | No fix tried. The earlier check saw them, but refused a scratch mask (`values3/03`) |
