# What the fixes of 0.3.1 cost

Each bug's file names its own cost in formats and availability. This is the sum on the paths of the page and the write, at d1c2717e against 0.3.0 (311cf44).

```sh
scripts/benchmark arcstore -- --shoppers 100000 --rate 20000 --warmup 20 --duration 20
```

Three nodes shared six cores of one AMD EPYC machine, with all data in memory. The two builds ran alternately, three times each. No request failed or got a wrong answer.

| | 0.3.0 | 0.3.1 |
|---|---|---|
| Shopper's page, p50 in ms | 0.96, 0.94, 0.96 | 1.00, 1.05, 0.91 |
| Page p99 | 6.75, 3.15, 3.47 | 3.18, 3.84, 4.32 |
| New order, p50 | 3.44, 3.23, 3.36 | 3.38, 3.50, 3.36 |
| Write p99, without the top seller | 18.30, 7.01, 7.78 | 7.39, 8.51, 9.98 |
| Cores of the nodes | 3.63, 3.03, 3.26 | 3.24, 3.46, 3.30 |

The median page is 0.04 ms slower. The other medians lie within the range of 0.3.0.

Not measured: the daily rewrite of compressed values, moves of uncompressed documents, the more frequent scrubs, and the wait behind a logged outcome under many conditional writes.
