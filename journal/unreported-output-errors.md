# Lost and malformed standard output

Independent testers saw `token create > /dev/full` succeed, and `read --all --json` spread a page over lines.

**Cause.** `System.out` hides errors. Documents were embedded with their line breaks.

**Fix.** Every command checks its output, and `token create` revokes a token that it cannot deliver, also to `--output`. In those pages, line breaks become spaces.

**Tests.** `CommandOutputIT`.
