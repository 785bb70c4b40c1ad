# The dashboard kept an unusable token

**Found by** an independent tester. After a token of another cluster with a later epoch, the login form never returned.

**Cause.** Only 401 and 403 showed the form. Such a token gets 503, since it could be new.

**Fix.** Any error shows the form. Polling continues with the stored token, so an outage needs no new login.

**Test.** `DashboardIT.tokenOfALaterEpochCanBeReplaced`.
