# What the fixes of guests, directions and slow disks cost the usual step

Several of these fixes touch a get or a sync: the bound on where a new life may begin, a dying rank's last note, and the timing of
marks' writes. They were timed together, 3fd3cbdb against 25a4d476, in turns, three runs each, on a quiet host of 32 cores.

| Figure, ms | Before | After |
| --- | --- | --- |
| `benchmarks.exchange small --steps 600`, p50 | 6.7 (6.5–7.0) | 6.5 (6.5–7.0) |
| `benchmarks.critical_path --steps 150`, added p50 | 17.7 (16.0–19.0) | 17.5 (17.5–19.3) |

No cost shows, so they were not timed one by one. No checked value was wrong. Neither case has a direction, so what
[its three more planes](directions.md) cost is not measured.
