# A call with a null coordinate never ended

An independent tester found it in the first call after `ArcstoreClient.open`.

**Cause.** `Operation` accepted null. Without a topology, the router compiles a call in the callback of the fetch. The exception closed the connection there,
and nothing completed the future. A null kind failed later, while the connection encoded a buffer that other requests shared.

**Fix.** `Operation`, `Subring` and the methods of `NettyClient` throw `NullPointerException` with the name of the parameter, in the thread of the caller.
The fields of a protocol request that a caller builds for `callNode` or `callController` are not checked.

**Test.** `NettyClientTest.nullArgumentsAreRefusedBeforeTheCallStarts`.
