# Ranks that join before their broker

## The problem

On 66 machines with 989 ranks, models that only sleep lost 17% of their time. On a like cluster whose ranks started later, they lost 3.9%.

`gridlink broker` writes `run.json` a moment before its broker posts a card. A rank that looked in between found no broker, and was given
the shard `remote`. A rank keeps its shard for the whole run, so all such ranks went through one pair of brokers for good. In a folder that
the machines share, an early rank took the shard of whichever broker had posted a card, with the same effect.

## Options

| Option | Verdict |
| --- | --- |
| Write the card before `run.json` | Ranks may start first in any case, and in a shared folder another machine writes `run.json` |
| Move single ranks between shards | A shard's ranks fix its plans and its stored state. That is a change of decomposition |
| Always wait for a broker | A machine with none would wait at every join |
| **Wait while the run is starting, and else take a shard named after the host** | Built |

A rank waits until `run.json` is 10 s old. Every launcher writes that file just before it starts a broker. A wrong clock only shortens the wait
or gives it its full length. Guests do not wait, since they often run on a login node.

At first a guest took its host's shard too. In a chain of two jobs, guests on two login nodes left two shards, each with its files and
holders, for the rest of the run. Containers and other batch jobs bring a new host name each time, so nothing bounded that. A guest
whose machine has no broker therefore takes some broker's shard, as it did before.

A broker's default name is its host's, so the shard is usually that broker's own. For a broker with another name, the placer goes by the host on
its card. The wait is still worth having: under Slurm, a shard with a broker's name follows its ranks to other nodes in the next job, and one with
a host's name does not.

A rank in a container has a host name of its own. It used to find its broker by the rule that was removed here, so it now takes a folder's only
broker if that one's local socket answers. With a network of its own too, it needs `GRIDLINK_BROKER`.

A stored shard `remote` stays as it is. Its ranks can be spread only by a change of decomposition.

## Not done

The coordinator took each holder of the busy shard for a slow machine, and moved the shard every 7 to 15 s. That is unchanged.
