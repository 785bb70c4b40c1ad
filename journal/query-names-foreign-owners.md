# A query named the owners of a foreign root

An independent tester found that a node answered `/v1/query` of a token with prefixes with 421 and the owners of a foreign root, where a read gets 403.
The router checked the ownership first, because the check of the prefixes needs the index. It now checks the ownership only of a root that the token covers in part.

`NodeHttpIT.prefixesRolesAndRevocationsApplyToAnOpenConnection` fails without that.
