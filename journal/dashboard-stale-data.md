# The dashboard showed old data as current

An earlier report named a paused gateway, a slow look-up, and an unreachable node without its drained mark.

**Cause.** The page changed only when a request ended, and requests had no timeout. The table showed one state for each node.

**Fix.** The page is marked after 5 s without an answer, and a request ends after 60 s. A look-up clears the previous result first. The table and its filter include the drained mark.

**A second case.** The pause between polls was three times the last request's duration, and any answer removed the mark. After a gateway had hung for 30 s, the page showed that answer as current for 90 s.
The pause now ends after 10 s, and an answer that took more than 5 s stays marked. Each poll also repeats the look-up, which was never refreshed.

**Tests.** `DashboardIT`.
