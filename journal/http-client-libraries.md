# Libraries of the TypeScript and Python clients

## Problem

A back end in TypeScript or Python had no client, so each program wrote its own retries, and `JSON.parse` rounded its ids. A page through a client should take at most
1.5 times a bare request plus parsing. All figures are from 4 cores of a shared machine with a load average of 50 to 115, against `arcstore dev`. CPU time is the client's own.

## HTTP

Microseconds of CPU time per small read, in three alternating runs:

| Python library | One caller | 64 callers |
|---|---|---|
| urllib3 2.8 (chosen) | 435, 399, 422 | |
| httpx 0.28, blocking | 820, 865, 850 | |
| aiohttp 3.14 (chosen) | 388, 399, 425 | 219, 226, 222 |
| httpx 0.28, asyncio | 1,391, 1,509, 1,466 | 8,650, 8,910, 8,236 |

httpx was the first idea, as one library for both styles. It takes 40 times the CPU time of aiohttp under concurrency. With two libraries the logic is still written once: an operation is a generator
of `HttpRequest` and `Sleep` steps, and a transport of about 80 lines runs it.

TypeScript uses undici 7, since version 8 needs Node.js 22. `fetch` has no pool limit and no CA option without undici's own types. `Pool.dispatch` is used instead of `request`, because its `onRequestStart`
tells whether a failed write was ever sent, which is the difference between `UNAVAILABLE` and `OUTCOME_UNKNOWN`.

## Exact numbers

Microseconds to parse 5 KB with ten orders, in three runs:

| Parser | Short numbers | A 64-bit integer in each order |
|---|---|---|
| `JSON.parse`, which rounds | 63, 60, 61 | 61, 63, 61 |
| lossless-json 4.3 | 212, 195, 182 | 196, 190, 188 |
| Long numbers become marked strings, then `JSON.parse` (chosen) | 83, 81, 82 | 121, 120, 111 |

The first version tokenized the whole text and used a reviver whenever one number was long. A page with 64-bit ids then took 1.31 to 1.89 times the bare request, and 2.15 to 2.79 times its CPU time.
Marking only the long numbers and walking the result brought that to the figures below; the two changes were not measured apart. Node.js 22 gives a reviver the source text, but 20 does not.
Python's `json` has a hook for fractions, and its integers are exact.

## Result

A page is a profile, ten orders of eight items, and billing. Ratios of the client to the bare request, in five alternating rounds (`benchmark.ts`, `benchmark.py`):

| Client | Numbers | Wall-clock time | CPU time |
|---|---|---|---|
| TypeScript | Short | 1.03 to 1.25 | 1.08 to 1.31 |
| | 17-digit doubles | 0.99 to 1.10 | 1.11 to 1.21 |
| | 64-bit integers | 1.04 to 1.28 | 1.21 to 1.45 |
| Python, blocking | All three | 0.85 to 1.23 | 1.07 to 1.33 |
| Python, asyncio | All three | 0.99 to 1.23 | 1.07 to 1.30 |

## Other choices

- **Two routes.** A get is a `POST /v1/read`, and each write a `POST /v1/batch`. No coordinate passes through URL normalization, and a proxy's 404 cannot look like an absent document.
- **Segments.** Refusing a slash would leave ids such as `A/B` to each application. Encoding every percent sign would make `100%` another coordinate than in Java. Only the client's own escapes are escaped, which is still reversible.
- **A refusal after a lost response** is `OUTCOME_UNKNOWN`, because the first attempt can arrive later. The exception is a failed `if_version` of a single operation, which can never hold again. Without it, `update` would fail whenever a failover met a conflict.
- **Timeouts end at 300 s**, half the life of a key.
- **Types.** openapi-typescript generates TypeScript's. Python's come from 30 lines in `generate_types.py`: datamodel-code-generator, openapi-python-client and jsonschema-gentypes were not available from conda-forge here.
- **npm 11 cannot install a subdirectory of a git repository.** It parses `#main::path:clients/typescript`, and then reads the root. So the root has a second `package.json`, which CI compares with the first.
