"""How all clients query indexes."""

from collections.abc import Iterator
from typing import Any

import pytest
from cluster import Cluster
from driver import CallError, Driver, create_command

INDEX = "by_status"
LARGE_TOTAL = 2**53


@pytest.fixture(scope="module", autouse=True)
def create_index(cluster: Cluster) -> Iterator[None]:
    cluster.run_command("index", "create", INDEX, "--pattern=tests/*/orders/*", "--field=/status", "--field=/total")
    yield
    cluster.run_command("index", "delete", INDEX)


@pytest.fixture
def orders_root(client: Driver, root: str) -> str:
    """The orders with an even id are open. Their totals differ only beyond the precision of a double."""
    orders = [{"status": "paid" if index % 2 else "open", "total": LARGE_TOTAL + 9 - index} for index in range(10)]
    client.commit_batch(*(create_command("put", f"{root}/orders/{index}", order) for index, order in enumerate(orders)))
    return root


def list_ids(documents: list[dict[str, Any]]) -> list[int]:
    return [int(document["coordinate"].rsplit("/", 1)[1]) for document in documents]


def test_iterator_follows_cursors_in_the_order_of_the_index(client: Driver, orders_root: str) -> None:
    options = {"root": orders_root, "equals": ["open"], "page_size": 2}

    assert list_ids(client.call("query", INDEX, **options)) == [8, 6, 4, 2, 0]
    assert list_ids(client.call("query", INDEX, order="desc", **options)) == [0, 2, 4, 6, 8]


def test_bounds_are_exclusive_and_exact(client: Driver, orders_root: str) -> None:
    found = client.call(
        "query", INDEX, root=orders_root, equals=["open"], after=LARGE_TOTAL + 3, before=LARGE_TOTAL + 9
    )

    assert list_ids(found) == [4, 2]


def test_page_continues_at_its_cursor(client: Driver, orders_root: str) -> None:
    options = {"root": orders_root, "equals": ["paid"], "fields": ["/status"]}

    first = client.call("query_page", INDEX, page_size=3, **options)
    rest = client.call("query", INDEX, cursor=first["cursor"], **options)

    assert (list_ids(first["documents"]), list_ids(rest)) == ([9, 7, 5], [3, 1])
    assert rest[0]["document"] == {"status": "paid"}


def test_count_takes_a_filter(client: Driver, orders_root: str) -> None:
    where = [{"field": "/total", "op": "gt", "value": LARGE_TOTAL + 6}]

    assert client.call("query_count", INDEX, root=orders_root, equals=["open"]) == 5
    assert client.call("query_count", INDEX, root=orders_root, where=where) == 3


def test_unknown_index_is_named(client: Driver, root: str) -> None:
    with pytest.raises(CallError, match=r"NOT_FOUND.*absent_index"):
        client.call("query", "absent_index", root=root)
