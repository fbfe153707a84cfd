# A huge sum was sent in binary as nearly zero (S12)

**Found by** an independent test of clients (model-run).

**How it showed.** The sum of two rows of `5e131071` was `1e131072` as text, and `1e-131072` in binary.

**Cause.** The weight was cast to 16 bits unchecked. So was the scale.

**Fix.** Such a value gets `22003`, with the advice to ask for text. The other narrowing casts of the protocol are bounded: columns by 1,664, parameters
by 65,535, and integers and dates by their types.

**Test.** `BinaryNumericTest`. **Cost.** None.
