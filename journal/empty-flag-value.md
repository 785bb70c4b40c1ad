# A flag with an empty value was read as false

An independent tester saw `put --if-absent=` overwrite a document.

**Cause.** Picocli converts an empty value, and `null`, to false. That held for every flag, so `--dry-run=` and `restore --verify-only=` would have made their changes too.

**Fix.** `BooleanOptions` checks the arguments before they are parsed, and accepts only `true` and `false`. Anything else is a usage error. `--if-version=` was already one.

**Failed attempt.** A type converter for booleans, which picocli calls only after it has replaced the value.

**Test.** `BooleanOptionsTest` tries every flag of every command.
