# The rules that native lines must keep

## The problem

In 0.5.0, Python handles 15 messages for each rank and step. A prototype halves the step by giving each rank a *line* to far,
served by native threads that match calls against *grants* which Python wrote ahead. It has no failover, and bends rules 6,
8 and 18. Two small models checked the amended rules first, as told here. [native-lines.md](native-lines.md) tells what was then built.

## The rules

| Rule | Amended | Variants that fail |
| --- | --- | --- |
| 6 | To seal, and when a rank attaches anew, far revokes the grant and then takes in what its threads have landed and noted. A piece is matched again when it has landed, under the lock that revokes | `seal_only_revokes`, `attach_only_revokes`, `match_only_header`, `seal_ignores_table`, `join_ignores_table`, `join_keeps_grant` |
| 8 | A confirmation names its input and read. The rank writes its cursor for near only once far has answered | `confirmation_names_no_read`, `word_before_answer` |
| 18 | The rank commits once far has answered and near's disk has the digest. Far answers once its own has. Each record names its attachment, and the latest attachment's prevails. A rank offers a digest only from the step that far has granted to this attachment | `skip_near_digest`, `skip_far_digest`, `log_before_digest`, `last_record_prevails`, `offer_ungranted` |

## What was wrong at first

The first form of rule 18 was that records name the life, and that a logged digest prevails. The checker broke it in 14
moves. An old attachment commits a step, and its successor offers other bytes for that step before far has logged the first.
Near's disk then names bytes that nobody saw, and after a power cut that takes far's disk, a differing replay passes. That is
now the variant `offer_ungranted`. If a rank offers only granted steps, no later attachment writes a record for a step that
stands, so logged digests need no precedence at all. The life is not enough either: a retry in the same life may have other bytes.

The prototype's confirmation carries cursors but not the read that is beginning. Since rule 12, far must know that read, to mark
it as `repeated` for a later life.

## What the models leave out

Each has one rank and one change of epoch. They omit rule 18's stuck disks, which `trace.m` has, receipts, room in a grant, and
the bundles' threads. `line_put.m` has 60,000 states with two steps and two attachments, and 325,000 with one and three.
`line_get.m` has 417. Their moves are now in `put.m` and `get.m`, beside the general path, and in `offers.m`: rules 24 and 25.
