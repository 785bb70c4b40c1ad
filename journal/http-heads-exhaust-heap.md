# Request heads without a token exhausted the heap

Found by an independent tester. 600 unfinished `GET /health` with 7,000 empty header fields each ended all three nodes at `--memory 512m`, and 1,800 hung a gateway.

## Cause

The decoder limited the bytes of a head. A field of 4 bytes takes about 128 on the heap.

## Fix

`BoundedRequestDecoder` refuses the 129th field of a head or of its trailers. That alone leaves up to 60 KB per connection, so a head above 4 KiB
is charged to an `EvictingBudget`, which closes its oldest holders. A refusal at that limit would have let clients without a token shut out all others.

## Twins

- Trailers have the same fields, and now the same limit.
- One socket read of 64 KiB was decoded at once, into up to 3,600 pipelined requests or 10,000 chunks, which then waited behind an unread response.
  The decoder now pauses while a decoded message waits, and the raw buffer is charged to the budget. `HttpServerCodec` is final and cannot pause, so
  the connection omits the body of a response to `HEAD` itself.
- A gateway had no limit on connections. It now keeps 16 per MiB of heap, and closes the idlest.

## Tests and cost

`HttpMemoryTest`, `BoundedRequestDecoderTest`. A request with more than 128 fields gets 413, and each request takes one shared lock.
