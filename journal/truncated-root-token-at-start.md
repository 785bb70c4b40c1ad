# A node started on a truncated root token

**Found by** an independent tester. The node accepted the first 16 characters as the root token.

**Cause.** The check for a truncation compared the last line with a previous or a second token, and a start has neither.

**Fix.** A node and the certificate authority also compare it with the form of a generated root token. The authority would otherwise copy the prefix to the nodes, with a line break.

**Cost.** A custom root token of fewer than 64 lowercase hexadecimal digits needs a line break in a node's file. The error says so. Clients are unchanged.

**Test.** `TruncatedRootTokenTest`.
