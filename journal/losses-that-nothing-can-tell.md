# Three more wrong answers that nothing can tell from right use

A known wrong answer may stay only if right and wrong use look the same. These three were tried or traced, after the rules of the known losses were built.

| Case | Attempt | Why it stays |
| --- | --- | --- |
| A model catches `ReplayMismatch`, asks `next_time(output)` and closes. A frame may then mix two lives | Letting only a put or a get vouch for that step. The simulator's dense seed 0 then raised `PeerLost` in a right program | The manual tells a model to "exit, or go on at `next_time`". One that goes on at its last put makes the very same calls as one that logs the time and gives up. Either has been told that its values differ |
| A recording by 0.6.0 or earlier keeps frames of an abandoned history, after a restore | None | The format notes only which frames its last job replaced. The files of both histories are the same |
| A model whose ranks a shell starts one by one is killed and started again, while one rank had yet to join or had finished | [Naming each start](the-edge-of-a-restart.md#launches), which mends it under `srun` and Open MPI | With no name, the first rank of a new start makes the same calls as a slow rank whose peer has crashed, and that one's step must be read |

A reader on a misread grid could be mended. It could read the steps that its producers had put before its first get. Shards already record
the first put that each rank makes under this release, for the changeover of weights, so the limit now goes by that. An edit moves that record.
The limit is therefore also noted in the run's folder, at the reader's first get.
