# Two time levels through `out` were refused

`clients6/07`

**Found by** an independent tester (a model) of the clients.

**How it showed.** `old, new = new, link.get("ice", t, out={"h": old})["h"]` raised "shares its mask" after a few steps.

**Cause.** The returned field joined the model's values to a mask of the frame pool. The check between two gets then found the pool's own
field under that mask.

**Fix.** A field that is returned in the model's array has a copy of the mask.

**Cost.** One byte is copied for each cell of a field in `out`.

**Test.** `test_fields_of_earlier_frames_serve_in_turn_as_two_time_levels`.
