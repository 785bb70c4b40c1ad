# `token list` and `token revoke` failed with a pipe as the token file

**Found by** an independent tester. With `--token-file /dev/stdin`, both ended with "has no token", and the token to revoke stayed valid. `status` and `token create` worked.

**Cause.** They built the client's options again to get their own token, which read the exhausted pipe. No other command does; the gateway rereads only a regular file.

**Fix.** `AdminCommand` keeps the options of its client.

**Test.** `CommandOutputIT.tokenIsRevokedWithAnAdminTokenFromAPipe`.
