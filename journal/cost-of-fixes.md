# What the fixes of 0.3.1 cost

Each bug's file names its own cost in formats and availability. This is the sum on the paths of the page and the write, at c91d95b7 against 0.3.0 (311cf44).

```sh
scripts/benchmark arcstore -- --shoppers 100000 --rate 20000 --warmup 20 --duration 20
```

Three nodes shared six cores of one AMD EPYC machine, with all data in memory. The two builds ran alternately, three times each. No request failed or got a wrong answer.

| | 0.3.0 | 0.3.1 |
|---|---|---|
| Shopper's page, p50 in ms, second 10 s | 0.93, 0.97, 1.04 | 0.97, 1.46, 0.97 |
| Page p99 | 4.99, 4.13, 3.52 | 3.62, 36.10, 5.22 |
| Write without the top seller, p50, second 10 s | 3.33, 3.26, 3.33 | 3.36, 4.67, 3.68 |
| Write p99, without the top seller | 10.88, 9.09, 7.90 | 8.32, 42.75, 12.22 |
| Cores of the nodes | 3.32, 3.19, 3.15 | 3.48, 4.29, 3.72 |

By the medians, a page takes the same time, a write 0.35 ms longer, and the nodes 17% more CPU. The second run of 0.3.1 was far slower. Its machine waited three times as long for its host's CPUs as in any other run,
and the load generator also used more, so the host is the probable cause. Three runs do not settle that.

Not measured: the daily rewrite of compressed values, moves of uncompressed documents, the more frequent scrubs, and the wait behind a logged outcome under many conditional writes.
