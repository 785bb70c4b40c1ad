# The instructions for saved files deleted acknowledged puts

**Found by** an independent tester.

**Symptom.** A batch deleted a cart recursively and put two items into it. After `recover --accept-log-loss` had saved it, the documented steps left an empty cart, and then deleted the files.

**Cause.** The manual and the report of `scrub` said to import the puts first. But a saved put is never older than a saved delete that covers it, since `MutationSaver` moves such a put to `superseded`.

**Fix.** Both now give the order deletes, puts, patches. The files are unchanged.

**Test.** `MutationSaverTest` replays random logs in that order.
