# The baseline

The tag `baseline`, commit 27e8067d4f0c6a021b5ca27b11439d6e874eb454, is the reference for later speed work. It was measured three times,
alternating with PostgreSQL, by the method of [one-client-figures.md](one-client-figures.md#method). No request failed and no answer was wrong.

| Pages/s, in the order run | Pages per server CPU-second | Page p99, ms | Write p99, ms |
|---|---|---|---|
| 20,000 | 6,781, 6,340, 6,297 | 1.6, 3.2, 2.9 | 3.5, 6.0, 30 |
| 30,000 | 7,882, 8,991, 8,861 | 5.1, 3.1, 3.4 | 10, 4.8, 14 |
| 40,000 | 10,263, 10,800, 10,863 | 42, 4.6, 5.3 | 70, 5.9, 6.2 |
| 10,000 | 4,145, 4,561, 4,922 | 3.7, 2.3, 2.0 | 4.8, 3.8, 3.5 |

Page p50 was 0.6 to 0.7 ms at 20,000 pages/s and 1.4 to 1.6 ms at 40,000.

## Limits of the comparison

- No rate above 40,000 was tried, so the baseline's highest rate within 15 ms is unknown. Efficiency rises with the rate, so only equal rates compare.
- The other half of the machine was idle in these runs, and busy in those of later commits.
- MongoDB used 4.7 to 5.0 cores at every rate, so its pages per CPU-second only restate the rate that passed.
