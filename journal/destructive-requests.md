# Requests that destroy data by mistake

## Problem

A review found requests that a small mistake produces, and that succeeded with a wider effect than intended. Sending about 30 similar ones to three
nodes of build 95c767b showed the rest of the kind. The document was `{"a":1,"b":2}`.

| Request | Result on 95c767b |
|---|---|
| Recursive delete of `users/1/orders/` | Every order deleted |
| `PATCH` with a JSON Patch, with or without its media type | The document became the array of operations |
| `PUT` with `Content-Range`, `Content-Type: application/merge-patch+json` or `X-HTTP-Method-Override: PATCH` | The fragment replaced the document |
| `PUT` with `If-Unmodified-Since`, `If-Version` or `If_Match` | An unconditional write |
| `PUT` with `Content-Encoding: gzip` or `Transfer-Encoding: gzip, chunked` | The encoding was ignored |
| `check` of an absent document without a condition, then a delete | The delete was applied |
| `import` of a gzip member and 1 or 5 bytes of a second | Exit code 0 with 100 of 200 records. From 10 bytes on it failed. |
| `import` of a gzip file with one flipped bit | `"price":1000` was stored as 9000, and then the checksum failed |

Already safe, and now tested: misspelt, repeated and null fields and query parameters, an empty `If-Match`, dot and empty segments, and truncated bodies.

## Decisions

- **The trailing slash** is refused for writes, checks and token prefixes, where an empty id widens the effect. Reads keep ignoring it. A leading slash can
  hide an empty first segment too, but first segments are constants in practice, and `/users/1` is a common spelling.
- **Media types.** A list of refused patch types would miss those without "patch" in the name, such as `application/scim+json`. So `PATCH` has a list of
  accepted types: its own, and the defaults of common clients.
- **The 415 alone was not enough.** `curl -d`, batches, the command line and the Java client have no media type, and replaced the document just the same.
  Refusing every patch that is not an object would break RFC 7396, so the node refuses only an array that consists of JSON Patch operations. An object
  costs one byte comparison.
- **Headers.** HTTP tells a server to ignore `Range` on a write, and `If-Unmodified-Since` without a modification time. Both are refused anyway: the sender expects
  a narrower write. `If-Modified-Since` and `Content-Encoding: UTF-8` stay ignored, since neither narrows a write.
- **gzip.** `GZIPInputStream` treats any failure in the header of a later member as the end. Commons Compress reports it. Its first use here reported a
  truncation after 100 records as "line 1", because the library drops the bytes of the read that fails; `GzipInput` returns them first.
  A checksum follows its data, so `import` decompresses a file twice. A named pipe cannot be read twice, and is checked only at its end.

## Variants of an import file

Of 50 variants of one sample, such as other line ends, encodings and spellings, none was misread. Six that are not JSON Lines were refused with their line
and cause: a Markdown fence, `NaN`, `Infinity`, one array, a trailing comma and a comment.

## A second round

Checks of 0.2.0 found that several guards were too narrow.

| Case | Chosen | Rejected |
|---|---|---|
| `[]` and JSON that was encoded twice replaced a document | Every patch must be an object. The recognizer of JSON Patch is deleted. The merge itself still takes any value, because logs of 0.2.0 can hold one. | Recognizing more shapes: each round found another. |
| `users/1%2Fbilling` reached another document | A path has one kind of separator. | Refusing `%2F` breaks generated clients. A program that encodes the whole coordinate still has to check its ids. |
| Protocol 3 parsed coordinates in the client, without the guards | It is refused. | The node sees only positions, so it cannot repeat that check. |
| Commands on a `cp -a` copy of a running local cluster reached the original | A command looks for a node process with one of its addresses and another data directory. It reads `/proc` only while one of its own nodes is not running. | A directory id is copied too. Asking the node for its path needs a new message, which 0.2.0 cannot answer. Probing the `lock` file could make a starting node fail. |
| A comment in `root.token` was a token | `#` starts a comment, and any other line with a space refuses the file. | Requiring the generated form would refuse tokens that operators chose. |
| The token of Prometheus could export | The role `metrics`. | |

The new role exposed a trap: an enum constant that a client does not know made the whole topology undecodable for an admin client of 0.2.0, and so for its gateway. Such tokens are now omitted for it.
The first test of the copy started it after the original had run on, and waited forever. That is correct: the copy is an old disk, and the watermark proves it.
