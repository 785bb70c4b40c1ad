# A commented-out certificate was trusted

An independent tester found that, since f9738a8a, a certificate with `# ` before each line of a CA file was trusted.
The pattern of `PemCertificates` was not anchored, and the MIME decoder skips `#`.
A block now starts a line or follows another block; a byte order mark and indentation are allowed. Test: `PemCertificatesTest`.

An independent tester then found a twin: such a block in `tls.crt` stopped the start with "do not match", because `TlsIdentity` passed the file to Netty's parser.
It now passes only the certificates that `PemCertificates` has read. An Ed25519 certificate, for which Netty's BoringSSL provider finds no key material, got the same message;
the error now names the algorithm. Test: `CertificateReloadTest`.
