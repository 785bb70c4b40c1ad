# Truncated CA and token files were loaded

**Found by** an independent tester. A gateway loaded a `--ca-file` that ended within its second certificate, and no longer trusted the nodes.

**Cause.** Netty ignores an incomplete last block. [The earlier fix](unusable-certificate-loaded.md) covered only TLS directories.

**Fix.** Clients and servers share `PemCertificates`, which also refuses a file that ends within a `BEGIN` line.

**Twin.** A running node took 16 or more characters of a truncated `root.token` for a new root token. A last token without a line break is now refused if it is a prefix of
a known token, or is shorter hexadecimal text beside a generated one. A gateway already asks a node before it adopts a token.

**Not detectable.** A file that ends between two entries equals a valid one. So does a single truncated token at the start of a node, since an operator may choose any token.

**Tests.** `CertificateReloadTest`, `TokenOptionsTest`.
