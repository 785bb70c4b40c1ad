"""Compares a page through each client with a bare request of its HTTP library plus json.loads."""

import asyncio
import json
import time
from collections.abc import Awaitable, Callable
from functools import partial

import aiohttp
import urllib3

from arcstore import Arcstore, AsyncArcstore, Subring, TestStore, start_test_store

ROUND_COUNT = 5
TURNS_PER_ROUND = 10
PAGES_PER_TURN = 100
SUBRINGS: list[Subring] = [
    {"path": "profile", "depth": 0},
    {"path": "orders", "limit": 10, "order": "desc"},
    {"path": "billing", "depth": 0},
]

PageReader = Callable[[], Awaitable[object]]


async def measure_pages(read_page: PageReader) -> tuple[float, float]:
    """Returns the microseconds per page, of wall-clock time and of this process's CPU time."""
    start_wall, start_cpu = time.perf_counter(), time.process_time()
    for _ in range(PAGES_PER_TURN):
        await read_page()
    scale = 1e6 / PAGES_PER_TURN
    return (time.perf_counter() - start_wall) * scale, (time.process_time() - start_cpu) * scale


async def compare_readers(name: str, read_page: PageReader, read_bare_page: PageReader) -> None:
    # Round 0 is the warm-up.
    for round_index in range(ROUND_COUNT + 1):
        # Short turns expose both to the same load of the machine.
        turns = [
            (*await measure_pages(read_page), *await measure_pages(read_bare_page)) for _ in range(TURNS_PER_ROUND)
        ]
        means = [sum(times) / TURNS_PER_ROUND for times in zip(*turns, strict=True)]
        pairs = zip(means[:2], means[2:], strict=True)
        wall, cpu = (f"{client:.0f}/{bare:.0f} us = {client / bare:.2f}" for client, bare in pairs)
        if round_index > 0:
            print(f"{name}: wall {wall}, CPU {cpu}")


async def run_benchmark(store: TestStore) -> None:
    # With the URL of the node, the client also finds the route and returns its history.
    url = f"http://{store.seeds[0]}"
    db = Arcstore([url], store.token)
    pool = urllib3.connection_from_url(url)
    headers = {"authorization": f"Bearer {store.token}", "content-type": "application/json"}
    async with AsyncArcstore([url], store.token) as async_db, aiohttp.ClientSession() as session:

        async def read_sync(root: str) -> object:
            return db.read(root, SUBRINGS)

        async def read_bare_sync(root: str) -> object:
            body = json.dumps({"coordinate": root, "subrings": SUBRINGS}).encode()
            return json.loads(pool.urlopen("POST", "/v1/read", body, headers).data)

        async def read_bare_async(root: str) -> object:
            body = json.dumps({"coordinate": root, "subrings": SUBRINGS}).encode()
            async with session.post(f"{url}/v1/read", data=body, headers=headers) as response:
                return json.loads(await response.read())

        for name, reference in {"short": 1042, "double": 0.1 + 0.2, "int64": 2**62 + 1}.items():
            root = f"users/{name}"
            batch = db.batch().put(f"{root}/profile", {"country": "FI"}).put(f"{root}/billing", {"status": "valid"})
            items = [{"sku": f"sku-{line}", "title": "A teapot", "price": 12.95} for line in range(8)]
            order = {"date": "2011-12-09T12:50:00", "reference": reference, "items": items}
            for index in range(10):
                batch.put(f"{root}/orders/{index}", order)
            batch.commit()
            await compare_readers(f"sync {name}", partial(read_sync, root), partial(read_bare_sync, root))
            await compare_readers(
                f"async {name}", partial(async_db.read, root, SUBRINGS), partial(read_bare_async, root)
            )


if __name__ == "__main__":
    with start_test_store() as test_store:
        asyncio.run(run_benchmark(test_store))
