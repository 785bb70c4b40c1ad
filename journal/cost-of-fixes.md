# What the fixes of 0.3.1 cost

Each bug's file names its own cost in formats and availability. This is the sum on the paths of the page and the write, at 32886635 against 0.3.0 (311cf44).

```sh
scripts/benchmark arcstore -- --shoppers 100000 --rate 20000 --warmup 20 --duration 20
```

Three nodes shared six cores of one AMD EPYC machine, with all data in memory. The two builds ran alternately, three times each. No request failed or got a wrong answer.

| | 0.3.0 | 0.3.1 |
|---|---|---|
| Shopper's page, p50 in ms, second 10 s | 0.88, 0.95, 0.94 | 0.92, 0.96, 1.09 |
| Page p99 | 4.10, 3.34, 3.30 | 2.69, 4.32, 4.86 |
| Write without the top seller, p50, second 10 s | 3.20, 3.39, 3.31 | 3.17, 3.17, 3.44 |
| Write p99, without the top seller | 8.32, 7.62, 7.30 | 6.40, 9.73, 10.56 |
| Cores of the nodes | 3.27, 3.29, 3.15 | 2.95, 3.08, 3.66 |

By the medians, the p50 and the CPU time differ by at most 6%. The p99 is 1 ms higher for pages and 2 ms for writes, but the runs of 0.3.1 lie on both sides of those of 0.3.0.
An earlier series, at c91d95b7, had writes 0.35 ms slower and 17% more CPU, and one run with a page p99 of 36 ms on a contended host. Three runs do not settle these differences.

Not measured: the daily rewrite of compressed values, moves of uncompressed documents, the more frequent scrubs, and the wait behind a logged outcome under many conditional writes.
