"""Times the rows of scripts/benchmark-reads, on its documents. Its argument is the file cluster.json."""

import json
import resource
import statistics
import sys
import time
from collections.abc import Callable
from pathlib import Path

from arcstore import Arcstore, Predicate

MIN_DURATION_SECONDS = 3
IS_OPEN: list[Predicate] = [{"field": "/status", "op": "eq", "value": "open"}]


def measure_operation(name: str, count: int, operation: Callable[[int], int]) -> None:
    """`operation` takes the number of documents, and must return it."""
    times: list[float] = []
    while sum(times) < MIN_DURATION_SECONDS:
        start = time.perf_counter()
        assert operation(count) == count
        times.append(time.perf_counter() - start)
    peak_mib = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10
    print(f"{name} {count} python: median {1000 * statistics.median(times):.2f} ms, peak RSS {peak_mib} MiB")


def run_benchmark(db: Arcstore) -> None:
    products = [f"bench-operations-products/{index}" for index in range(1000)]
    measure_operation("single-get", 1, lambda _: int(db.get(products[0]) is not None))
    for size in (10, 30, 1000):
        measure_operation("multi-get", size, lambda count: sum(map(bool, db.get_many(products[:count]))))
    for size in (10, 1_000_000):
        measure_operation(
            "count", size, lambda count: 10 * db.count(["bench-operations-sellers", count, "orders"], where=IS_OPEN)
        )
        measure_operation("scan", size, lambda count: sum(1 for _ in db.scan(f"bench-operations-users-{count}/*/*")))


if __name__ == "__main__":
    cluster = json.loads(Path(sys.argv[1]).read_text())
    run_benchmark(Arcstore([cluster["gateway"]], cluster["token"]))
