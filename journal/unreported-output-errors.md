# Lost and malformed standard output

Independent testers saw `token create > /dev/full` succeed, and `read --all --json` spread a page over lines.

**Cause.** `System.out` hides errors. Documents were embedded with their line breaks.

**Fix.** Every command checks its output, and `token create` revokes a token that it cannot deliver, also to `--output`. In those pages, line breaks become spaces.

**Tests.** `CommandOutputIT`.

## Two more faults of `token create`

An independent tester found both, and `CommandOutputIT` shows them.

- With `--output`, a failed confirmation revoked the token that had already replaced the file. A token that is in the file now stays valid; the command says so and exits with 1.
- With standard output closed, descriptor 1 is `lib/modules` of the JDK, and the command made that file private. It now first refuses a descriptor that is not open for
  writing. No other command changes the permissions of a descriptor.
