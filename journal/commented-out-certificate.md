# A commented-out certificate was trusted

An independent tester found that, since f9738a8a, a certificate with `# ` before each line of a CA file was trusted.
The pattern of `PemCertificates` was not anchored, and the MIME decoder skips `#`.
A block now starts a line or follows another block; a byte order mark and indentation are allowed. Test: `PemCertificatesTest`.
