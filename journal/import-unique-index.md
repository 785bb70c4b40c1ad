# An import beside a unique index failed on a valid file

A tester of the clients found it on three nodes of 0.4.0. A file whose lines released a unique value and then gave it to a document of another root failed at line 2, with 143 of 200 records stored.
A duplicate at line 8 was reported at line 1, with nothing stored.

`Importer` groups records by root and ordered its batches only by coordinate, but a unique index also relates records of different roots. It also blamed a refused batch on its first line.

Adding `UNIQUE_VIOLATION` to the errors that bisect a batch would name the right line only within one root. Writing every record in line order would cost a round trip for each. Neither was built. Instead:

- A record with the unique values of a pending record waits until all pending ones are written, so a later line never takes a value first.
- The records of a refused batch are written one at a time, in line order, after all other pending batches. Only a refusal there is final.

An import without a unique index is unchanged. With one, it extracts the values of each matching record, and each refused batch costs one round trip per record. Neither cost was measured.

`UniqueImportTest` compares random files with their lines in order, and fails without either rule. On three nodes, the first file now succeeds, and the second names line 8.
