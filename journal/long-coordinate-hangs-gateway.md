# An oversized coordinate hung a gateway

Found by an independent tester. Two batches with a coordinate of 9 million segments exhausted the heap. Later calls never ended, and `/health` stayed 200.

| Cause | Fix | Test |
|---|---|---|
| `Coordinate` split a path before it checked the length. Paths of subrings take the same code. | It checks the length first. | `CoordinateTest.oversizedPathIsRefusedWithoutAnObjectPerSegment` |
| An `Error` from one call left the client's `SubmissionQueue` marked as scheduled, without a task. | The queue schedules its next batch in any case. | `SubmissionQueueTest` |
| Only nodes ran with `-XX:+ExitOnOutOfMemoryError`. | Gateways do too, since that error can end any task of an event loop. | `LauncherIT.serversExitWhenTheyAreOutOfMemory` |

Cost: a gateway that is out of memory exits with code 3, and needs a supervisor to restart it.
