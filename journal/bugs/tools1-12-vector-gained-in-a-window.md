# A mean that was open when its fields became a vector mixed puts

`tools1/12`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** It was (21.5, 31): neither the vector's mean nor the two scalars'.

**Cause.** The total had each field over its own valid puts, and went on with only those valid for both.

**Fix.** A pair that does not share a mask in the total ends that window apart. The fold shares one only if the two did at every
put, and a carryover now keeps that. A first fix compared the counts, which can be equal though the valid puts were not.
Refusing the gain was ruled out, since runs of 0.3.0 need it to go on.

**Cost.** One comparison of two mask numbers for each pair in a fold.

**Test.** tests/plan/test_vector_gained_in_a_window.py.
