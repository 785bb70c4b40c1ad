# Heavy users

One user with large replies, long scans, large writes or patches of a large document delayed or failed the pages of all other roots. `arcstore bench heavy-users` reproduces each.
