# A stale version matched after `export` and `import`

The backup guide listed this as a limit, and a review of the promises as a bug. Every cluster counted versions from 1, so a put that was conditional on an old version of
the source replaced the newer, imported document.

A new cluster now starts at a version between 2^41 and 2^42 that follows from its random id. That also covers a cluster that an application fills again by itself.
The alternative was to let `import` start [a new range](restored-versions.md) like `restore`. But it runs with tokens for one prefix, and often enough to use up the ranges.

Test: `StaleWritesIT.versionFromTheSourceOfAnExportMatchesNothingAfterTheImport`.

A version takes 6 bytes in a compressed value, instead of about 3. A cluster that an earlier release has created keeps its range.
