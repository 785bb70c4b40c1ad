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
