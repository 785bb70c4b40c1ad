# Python reported a committed transaction as refused

A tester of the clients found it. A transaction whose get returned `1e9999999999999999999` raised `InvalidRequestError`, which promises no effect, although it had committed.
`Decimal` cannot hold that exponent, and the parser's error passed through the code that classifies an attempt.

Such a response now counts as an attempt that may have taken effect, so a write raises `OutcomeUnknownError` with that cause. A read raises the same error as before.
Returning a rounded number would break the promise that a read never rounds. `test_commit_with_an_unreadable_result_is_not_reported_as_refused` shows it.
