# A save that ran out of space ended the node

**Found by** an independent tester. With 30,000 small documents after a gap in its log and a full disk, a node exited at every start with `IO_ERROR`. Under a quota, the repeated save ended a running node.

**Cause.** If the stream fails while the JSON generator writes a coordinate, Jackson throws the unchecked `JacksonIOException`. `SavedDirectory` handled only the two exceptions of the JDK, which large documents cause.

**Fix.** It handles that one too, for every kind of saved file, and truncates the partial line.

**Test.** `SavedDirectoryTest.fullDiskIsAnIoExceptionForSmallDocumentsToo`.
