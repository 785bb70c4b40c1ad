# An export and import dropped the spaces around a document

An independent tester compared the bytes after a round trip.

**Cause.** The parser took only the JSON value.

**Fix.** `import` keeps the spaces in a line of exactly the exported form. Keeping them always would add one to each document of a file with a space after every colon.

**Tests.** `CommandOutputIT.roundTripKeepsTheSpacesAroundADocument`.

**Line breaks** between tokens still become spaces, because a record is one line. The JSON value is the same, and a backup keeps the bytes. Recording them needs another field,
which the `import` of earlier releases refuses.
