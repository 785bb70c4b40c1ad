# Valid requests that a gateway refused or cut off

Found by independent testers.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| SIGTERM reset an upload at once, instead of giving it 5 s. | A request counted as active only once its body was complete. | It counts from its head. | `HttpConnectionTest.shutdownWaitsForAnUpload` |
| A batch within every limit got 413 if its coordinates had `\uXXXX` escapes, as Python writes them. | The body had room for 2 KiB of fields per operation. | It has room for 7 KiB, six bytes for each byte of a coordinate. | `DocumentEndpointsTest.largestBatchIsAcceptedWithEveryCharacterOfItsCoordinatesEscaped` |
| `GET` of an absent document with `If-Match: "41"` got 404, not the documented 412. | The condition was evaluated only for a document that exists. | 412. | `DocumentEndpointsTest.readOfAnAbsentDocumentFailsItsVersionCondition` |

The body of a read has the same problem with escapes: 100 subrings with a path, two bounds and a cursor can exceed 1 MiB. Its limit is now 2 MiB.
