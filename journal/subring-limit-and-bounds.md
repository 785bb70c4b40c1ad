# A limit of 0 had no cursor, and large bounds were refused

Independent testers sent `limit: 0` and `after: 9223372036854775808`.

**Cause.** A limit of 0 omitted the scan. Both bounds were parsed as a `long`.

**Fix.** A limit of 0 reads one descendant and discards it, which also works with older nodes. Above the root it still selects only the own document. A bound keeps its digits.

**Tests.** `PagingTest.limitOfZeroHasACursorExactlyIfDescendantsFollow`, `CommandOutputIT.numericBoundMayExceedALong`.
