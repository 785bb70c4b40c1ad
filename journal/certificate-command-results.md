# Wrong results of the certificate commands

Independent testers found three. `rotate add` after `add --token-only` succeeded and kept the old authority. `check` passed a renewal that no node had loaded. A repeated `retire` failed.

**Cause.** Any `add` at that step counted as a repetition. The fingerprint covered only the issuer of the certificate. `retire` deleted the only record of the rotation.

**Fix.** An `add` of the other kind is refused, in either order. A node reports the serial number of its certificate in an optional field, which `check`, `switch` and `retire` compare; nodes before 0.3.1 omit it and are checked as before. `retire` leaves the file `rotation-completed`.

**Tests.** `CertificateCommandsIT`.
