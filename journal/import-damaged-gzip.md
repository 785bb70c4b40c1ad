# `import` stored documents from damaged gzip data

An independent tester overwrote the end of a gzip file with zeros, or flipped one bit. `import` stored a document that the file never held.

The first pass ignored an early end, on the assumption that the data before a truncation is intact. But damage can decode to other text and then run into the end of
the file, and nothing tells the two apart. Now no record is stored unless every checksum matches, and the error still names the line. The twin was a named pipe, which
skipped the first pass; it is copied to a temporary file. `restore` checks SHA-256 sums first, and was not affected.

The same tester saw two refusals. Zero padding after the last member is now skipped, as `gzip` does. A line that is not one object gets a message that names JSON Lines
and the `jq` command for an array or for indented records.

The tests are in `ImporterTest`. The cost: the readable part of a truncated file is no longer imported, unless the user pipes it through `zcat`.
