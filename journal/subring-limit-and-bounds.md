# A limit of 0 had no cursor, and large bounds were refused

Independent testers sent `limit: 0` and `after: 9223372036854775808`.

**Cause.** A limit of 0 omitted the scan. Both bounds were parsed as a `long`.

**Fix.** A limit of 0 is a scan with that limit, which older nodes serve too. Above the root it still selects only the own document. A bound keeps its digits.

**Failed attempt.** The first fix read one descendant and discarded it. An independent tester found that three such documents of 4 MiB filled the reply, so a later subring lacked its document.

**Tests.** `PagingTest.limitOfZeroTakesNoRoomInTheReply`, `PagingTest.limitOfZeroHasACursorExactlyIfDescendantsFollow`, `CommandOutputIT.numericBoundMayExceedALong`.
