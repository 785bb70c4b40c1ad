# Unread damage could stay undetected for more than a day

An independent reader of the documents found it. They promise that a scrub finds unread damage within a day. But the check of the files started daily and could take 12 hours,
which allowed 36 hours, and replicas were compared only weekly.

The files are now checked every 12 hours, and each arc is compared every 20 hours. The rates are unchanged. `Scrubber` has no other schedule.

Cost: twice the background reads of tables, and 8.4 times as many comparisons. A node with 75 GB of replicas takes part in them for about 2.5 hours of every 20, at 8 MiB/s.
We computed that, and have not measured its effect on latency.

Tests: `ScrubTest.filesAreVerifiedAgainAfterTwelveHours` and `backgroundScrubRepairsFollowersThatNoReadReaches`.
