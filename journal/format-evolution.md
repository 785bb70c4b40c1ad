# Format evolution

## Problem

The codec derives a format from record declarations. Tags were hashes of class names and components were positional, so a rename or a
new field changed the protocol and the stored data. Each of the two protocol changes so far stopped all nodes, and both builds
called themselves 0.1.0. Three constraints shaped the fix: stored data must open without a rewrite, nested records must be able to grow, and the page
must not cost more.

## Options for optional fields

| Option | Why not, or why |
|---|---|
| Protocol Buffers | See the measurements. It also needs the old decoder for as long as old log entries and metadata exist, and a second set of types with conversions for about 140 records. |
| Protocol Buffers for everything but the page | Two codecs and the conversions. The page's own records could still not grow, and expiry and filters will need that. |
| A length or a terminator for each record | About 40 bytes more per page, a back-patched length for each record, and a legacy mode with a marker to select it. Not built. |
| Fields selected by a version, as in Kafka | No bytes, but every encoder needs the version of its reader. Relayed reports, log entries and lists that are encoded once for many peers have no single reader. Not built. |
| **Marked fields before the record** | Chosen. A record without optional fields keeps its exact bytes, so there is no migration and no legacy mode. |

The integer encoding has spare code points: no writer produces `FC 00 xx` with `xx` below 252. That is the marker. The first idea, a bare marker,
was ambiguous, because a record, its first component and that one's first component start at the same byte. Globally unique field numbers do not help: an old
reader cannot tell who owns a number that it does not know. So the third byte is the nesting level, which the frozen positional part determines.
An empty variant has no first byte at all, so the fields of a variant precede its tag.

The costs: a present field takes 8 bytes besides its value, against 1 or 2 in Protocol Buffers, and is boxed. Its length has a fixed width so that a large
value is written once. A record cannot start with a `double`. Unknown fields are dropped, not preserved. A client in another language has
no generated decoder, and uses HTTP.

## Measurements

One thread encodes and decodes a page (a request with 3 scans, and a reply with 12 documents of 700 bytes), or a write request with one such document.
The figures are thread CPU time: the median and range of five alternating runs on a busy shared machine. protobuf-java 4.36.2 got every advantage
that we knew: flattened messages, wrapped arrays, aliasing and a heap array. Its figures include the conversion to and from the records.

| Codec | Page, ns | Bytes | Allocated | Write, ns | Bytes | Allocated |
|---|---|---|---|---|---|---|
| 95c767b | 4,018 (3,561-4,124) | 9,205 | 11,792 | 394 (257-407) | 795 | 1,136 |
| With optional fields | 3,917 (3,548-4,325) | 9,205 | 11,552 | 412 (268-436) | 795 | 1,136 |
| Protocol Buffers | 6,339 (6,021-6,624) | 9,281 | 19,448 | 551 (520-633) | 800 | 2,032 |

The check for a marker alone made the page slower in all five pairs of an earlier series, by 0.5 to 7% (3,967 against 4,131 ns). Decoding lists into an array
removed one copy per list, and the difference is now below the noise. A cached page is sent as bytes that are already encoded, which generated messages
would have to build again. For nine messages, `protoc` generated 8,062 lines, and its runtime has 1.8 MB. Optional fields took about 200 lines.

## Stored and wire records

`Command.ApplyWrite` holds a `Request.Write`. Separate stored copies of it, `Mutation` and `RequestId` would add a conversion to each write
and a second declaration to forget. Instead, `FormatSchemaTest` compares the code with the last release by structure, and fails on any addition
that reaches stored data until that has `@Since`. The earlier test demanded equal text, so it would have failed on each rename.

## Finalization

The first design polled all nodes and committed the new version. A node that is rolled back between the two, or that crashes before it has stored the
topology, then meets a command that it cannot decode, or skips a stored field and diverges silently. Refusing such a field at decode time was the
second idea, but at startup that looks like a damaged log. So there are two steps: commit `required`, wait until every member has it on disk, then commit
`enabled`. A node checks the stored topology before it replays its log. An old release on an old copy of a disk passes that check, so the peer
handshake carries `required` too.

The gates are generic, so that a feature cannot forget them: client requests, peer messages, proposed commands and topology commits. A version parameter in every
writer would have touched the hot path. `FormatVersions` instead walks a value by reflection, only while versions differ, and only into
types that reach something newer. The same walk removes optional fields for clients of protocol 3, so they needed no code of their own.

## Testing two builds

A switch in the product would not test a real difference, and a patch file breaks at each edit near it. `NextRelease` edits only declarations, found
through class literals, and replaces those classes in copies of the jars. Giving an existing variant a new tag makes it a new message or command that
already has its handler.
