# A gateway cut off clients that were still reading

Found by an independent tester. Of seven clients that each read 12 MB at 8 Mbit/s, two got status 200 and a truncated body.

## Cause

`SlicedResponseWriter` saw progress only when the socket took a whole slice. Linux reports a full socket as writable once a third of its buffer of up
to 4 MiB is free, which at that rate takes longer than the check's period of 1 s.

## Fix

Before it drops a client, the writer asks the kernel when the socket last sent data (`TCP_INFO`). `TCP_NOTSENT_LOWAT` would only have lowered the
threshold to one slice, 256 KiB, per second.

A client whose own kernel keeps the receive window closed for a whole second is indistinguishable from one that has stopped.

Test: `HttpMemoryTest.slowReaderKeepsItsResponseWhileAnotherReadWaits`. Cost: slow readers keep their memory, so the large reads behind them get 429 more often.
