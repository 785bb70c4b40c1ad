# Three wrong answers that involved issued tokens

An independent tester found them on a healthy node.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `token revoke` with a `write` token said `NOT_FOUND`, and the token stayed valid. | It searched a topology from which the tokens were redacted. | The role check of `token list` is in `fetchTokens`, which both use. | `LeaksIT.revocationWithoutTheAdminRoleIsForbidden` |
| `locate` under the prefix of a token named no leader. | `LocationQuery` took the `FORBIDDEN` of `GetNodeStatus` for an unreachable owner. | Such a token sends the leader query that its writes already use, so nodes permit nothing new. | `LeaksIT.locateUnderAPrefixNamesTheLeaders` |
| A gateway with an issued token called the root token invalid or revoked. | It refuses that token on purpose, without asking a node. | The message gives that reason. It depends only on the form of the token. | `GatewayTokenIT` |

**Cost.** With prefixes, `locate` sends one request per replica, at most 128 at a time. Nodes before 0.3.1 name no leader in their answers.
