# JSON escapes in member names and in coordinates

Both were found by an independent tester.

**`{"\ud83d": 1}` got `INVALID_DOCUMENT`.** It is valid JSON, which `JSON.stringify` emits for a truncated emoji, and the same escape in a value was stored.
Jackson checks surrogates in names, and has no switch for that. `SurrogateMask` hides them from it, and restores them in embedded documents; merge patches
already handled them. It costs one more pass over each document. Older releases read and patch such a document, but refuse to write it, in a restore too.
Test: `JsonDocumentsTest.nameMayHaveAnyEscapedSurrogate`.

**An HTTP reply had 18.6 MB, above the limit of 16 MiB.** Its coordinates were full of `"`. A page counted the encoded position of a document, but JSON doubles
each `"` and `\`, and spells out the leading zeros that a position only counts. `ScanLimit.getReplyBytes` now takes the longer form. Nodes of different
releases may end a page at different documents, and each end has a valid cursor. Test: `ScanLimitTest`.
