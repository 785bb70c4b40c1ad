# The history of many arcs exceeded the header limits of HTTP libraries

## The bug

An independent tester read that `HistoryHeader.formatChanges` appends an entry for each arc of a call, and that only the request header has a limit.
A transaction of 100 roots on four nodes had 11,337 characters. It, a multi-get or a scan thus gets a response header that aiohttp (8 KiB for a field), Node.js (16 KiB for the head) or nginx (4 KiB) refuses.
The client reports a transport failure, and for a transaction an unknown outcome, although it has committed. Earlier tests had at most 20 roots.

## Options

| Option | Outcome |
|---|---|
| Raise the limits of both clients | Rejected. A proxy, or any other HTTP library, would still fail. |
| Drop the surplus entries | Rejected. The writer of a wide transaction would be no witness of most of its writes. |
| Trailers | Rejected. urllib3 and aiohttp do not return them. |
| **Continue in the body** | Chosen. Only results of calls to several arcs can overflow, and each is a JSON object. |

## The fix

The header has at most 3,000 characters, and a result has the rest in its member `history`. An error that overflows drops the rest, since it returns no document and acknowledges no write.

## Tests

`NodeHttpIT.theHistoryOfManyArcsFitsTheDefaultLimitOfAProxy` fails without the fix. `HistoryHeaderTest` checks the division, and `test_the_entries_in_a_result_are_returned` the clients.
