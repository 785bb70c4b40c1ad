# Commands of 0.3.1 took every upgraded node for unreachable

An independent tester followed the documented rollback with the command of 0.3.1. Its `node check-stop` never succeeded, its `status` reported unavailable arcs, and its `cluster scrub` failed.

A node's status has a field `telemetry`, which old clients skip. It had no `@Since`, but later came to contain a `CallReport`, which has one as a request.
So the status could not be downgraded, and an old client got an error in its place. The upgrade test ran these commands only with the new build.

The field now has `@Since`. A search of the wire schema found no other field without it whose type is a newer request or response.
`PreviousReleaseIT` now starts its rollback with `node check-stop` of the previous release.
