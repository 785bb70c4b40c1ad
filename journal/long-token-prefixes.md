# Tokens with long prefixes exhausted the heap

An independent tester ended a node of `--memory 512m` with `OutOfMemoryError` by creating about 600 tokens with 16 prefixes of 991 bytes.

**Cause.** `TokenEdits` bounded only counts. All tokens are in one record, which each change logs, decodes and sends whole.

**Fix.** The prefixes of the tokens in force can have 2 MiB together. A segment counts as its length plus 32 bytes, because short segments cost heap too.
A revoked token keeps only its first prefix, which bounds the 200 revoked ones. Only the creation of a token with prefixes is checked, so a larger set from an
earlier release opens, accepts admin tokens and can be revoked.

**Cost.** 1,000 tokens of 16 prefixes fit with two segments of up to 33 bytes each, and 66 tokens with the longest prefixes of the report.

**Test.** `TokenLimitTest`.
