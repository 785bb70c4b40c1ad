# Arguments that are not UTF-8

An independent tester passed `Müller` and `Möller` in ISO-8859-1. The JVM replaces invalid bytes with U+FFFD, so both became one coordinate, and the delete of a third
name removed it.

Every command now refuses such an argument as a usage error. Refusing each U+FFFD would have been shorter, but then nobody could read or delete the coordinates that the bug
has created. So the bytes in `/proc/self/cmdline` decide. Without that file, a literal U+FFFD is refused too. HTTP and `--file` already refused invalid bytes.

Test: `DestructiveRequestsIT.argumentThatIsNotUtf8DoesNotReachTheCoordinateWithAReplacementCharacter`.
