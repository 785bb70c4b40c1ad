# After a rollback, one member name made backups unrestorable

An independent tester stored `{"\ud83d": 1}` before the finalization, rolled back to 0.3.0 and took a backup. Its `restore` failed with `INVALID_DOCUMENT`.
[The fix that accepts such names](escapes-in-names-and-coordinates.md) did not depend on the enabled format version.

`WriteValidator` now refuses such a put or patch until format version 6 is enabled. Batches, cross-arc writes, `import` and `restore` pass the same check.
Until then, a leader decodes each document once more, and parses it again if it has an escaped surrogate. Test: `WriteValidatorTest`.
