# `kg m-2 3hr-1` was nine times too large

`clients1/22`

**Found by** an independent tester (a model) of the clients.

**How it showed.** 10,800 in three hours arrived as 9 for each second.

**Cause.** The power bound to the word alone, which made it 3 per hour.

**Fix.** A whole number inside the units is grouped with a word to the power -1, or with a period after a slash. For
other powers, or a number that leads with no space, the two readings are refused.

**Cost.** None to speak of.

**Test.** tests/config/test_loose_spellings.py.
