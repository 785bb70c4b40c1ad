# Stripes after the largest numeric id omitted some text ids

**Found by** reading `RequestedSplit`.

**Cause.** It took the child after twenty nines to be that number plus one. With 21 digits that is text, so smaller text ids, such as ULIDs, stayed outside the stripes.

**Fix.** The smallest text segment follows the largest number.

**Test.** `RequestedSplitTest.stripesAfterTheLargestNumberIncludeTheFirstTextIds`.
