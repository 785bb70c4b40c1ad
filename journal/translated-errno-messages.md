# A full disk ended a node with LANGUAGE=de

**Found by** an independent tester.

**Cause.** Java and RocksDB give errno only as the text of `strerror`. The launcher sets `LC_ALL=C.UTF-8`, in which glibc before 2.39 still translates by `LANGUAGE`.

**Fix.** The launcher unsets it. That also covers the other matches of such text: a missing table, and a quota.

**Test.** `ProcessEnvironmentIT.nodeDoesNotInheritTheLanguageOfErrorMessages`, which needs no installed translations.
