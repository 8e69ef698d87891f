# A slow guest filled the disks

`known/35`

**Found by** independent testing by a model before 0.4.0, and listed as a known issue.

**How it showed.** An idle notebook with `max_behind = 1000` made the model's put raise `NotSaved`.

**Cause.** Room was checked only when a producer joined, and not when a guest attached.

**Fix.** `attach` is refused with `ConfigError` if the disks lack room for its reads. A guest that came before the size
of a step was known is detached when the producer joins, if it alone would keep the producer out.

**Cost.** The coordinator sums the plan at each new guest.

**Test.** `test_a_guest_is_refused_only_if_it_could_fill_a_disk`.
