# Checking the run file

## Which cycles can never run

The first guess was "a cycle of inputs with no lag". That is wrong: such models run well if each
puts before it gets, and the file does not say in which order they call. Those are left to `Deadlock`.

What no order can save is the opposite: a lag longer than `max_behind` reads, which makes a put wait
for a get of a later time. Summing offsets round the graph would have to model rounding to each
period, and checkpoint intervals too. The check plays the run instead, with the same `Coupling`
arithmetic that the brokers use, making every call as soon as it is free. Calls only ever free
others, so this gets as far as any order. It stops after one common period and looks for a ring among
the waiting calls. Runs with no such lag skip all this.

It agreed with a separate call-by-call player on 5,000 random runs, about half of which get stuck.
The work is capped, so with a huge common period it can miss a ring, but never invents one.

## Lines in errors

`tomllib` keeps no positions, and a second parser could disagree with the first. On an error, the
loader bisects for the shortest beginning of the file in which the key exists. Valid files pay nothing.

## Units

Only equality is needed, so units are compared as products of powers, with a few synonyms, and never
converted. That is 60 lines, against a dependency on UDUNITS. Units that it cannot prove equal, such
as `mm` and `1e-3 m`, are refused, which errs on the safe side.
