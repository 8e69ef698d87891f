# 10⁶ was read as 106

`specs/02`

**Found by** an independent tester (a model), in 0.4.0.

**How it showed.** A transport in `10⁶ m³ s⁻¹` was multiplied by 106.

**Cause.** Unicode normalisation joined the superscript to the number.

**Fix.** A superscript after a digit first gets a `^`.

**Cost.** None to speak of.

**Test.** tests/config/test_loose_spellings.py.
