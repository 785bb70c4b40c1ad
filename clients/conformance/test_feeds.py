"""How all clients read a feed."""

from collections.abc import Iterator
from contextlib import closing
from threading import Timer
from typing import Any

import pytest
from cluster import Cluster
from driver import CallError, Driver, create_command

FEED = "conformance"


@pytest.fixture(scope="module", autouse=True)
def create_feed(cluster: Cluster) -> Iterator[None]:
    cluster.run_command("feed", "create", FEED, "--prefix", "tests", "--previous")
    yield
    cluster.run_command("feed", "delete", FEED)


def read_to_end(client: Driver, cursor: str | None = None) -> tuple[list[dict[str, Any]], str]:
    changes: list[dict[str, Any]] = []
    while (page := client.call("read_feed", FEED, cursor=cursor))["changes"]:
        changes += page["changes"]
        cursor = page["cursor"]
    return changes, page["cursor"]


def test_pages_have_every_change_in_order(client: Driver, root: str) -> None:
    client.call("put", root, "before the cursor")
    cursor = client.call("read_feed", FEED, cursor="now", limit=0)["cursor"]
    versions = [
        client.call("put", f"{root}/a", {"n": 2**53 + 1})["version"],
        client.call("patch", f"{root}/a", {"m": 1})["version"],
        client.call("delete", f"{root}/a")["version"],
        client.call("put", f"{root}/b", None)["version"],
        client.call("delete", root, recursive=True)["version"],
    ]
    client.call("put", "others/1", {})

    changes, _ = read_to_end(client, cursor)

    assert [change.pop("version") for change in changes] == versions
    times = [change.pop("time") for change in changes]
    assert times == sorted(set(times))
    first, second = {"n": 2**53 + 1}, {"n": 2**53 + 1, "m": 1}
    assert changes == [
        {"type": "put", "coordinate": f"{root}/a", "document": first},
        {"type": "put", "coordinate": f"{root}/a", "document": second, "previous_document": first},
        {"type": "delete", "coordinate": f"{root}/a", "previous_document": second},
        {"type": "put", "coordinate": f"{root}/b", "document": None},
        {"type": "delete_subtree", "coordinate": root},
    ]


def test_iterator_reports_each_cursor_after_its_changes(client: Driver, root: str) -> None:
    _, cursor = read_to_end(client)
    client.commit_batch(*(create_command("put", f"{root}/{index}", index) for index in range(5)))

    events = client.call("follow_feed", FEED, cursor=cursor, page_size=2, count=5)

    documents = [event["document"] for event in events if isinstance(event, dict)]
    assert documents == list(range(5))
    assert any(isinstance(event, str) for event in events)
    for index, event in enumerate(events):
        if isinstance(event, str):
            assert read_to_end(client, event)[0] == [later for later in events[index:] if isinstance(later, dict)]


def test_read_waits_for_a_change(client: Driver, cluster: Cluster, root: str) -> None:
    _, cursor = read_to_end(client)
    writer = Timer(0.5, cluster.run_command, ["put", root, "1"])
    writer.start()

    page = client.call("read_feed", FEED, cursor=cursor, wait_seconds=60)

    writer.join()
    assert [change["coordinate"] for change in page["changes"]] == [root]


@pytest.fixture(scope="module")
def foreign_cursor(cluster: Cluster) -> str:
    cluster.run_command("feed", "create", "deleted")
    with closing(Driver("python-sync")) as driver:
        driver.connect(urls=[cluster.url], token=cluster.token)
        cursor: str = driver.call("read_feed", "deleted", limit=0)["cursor"]
    cluster.run_command("feed", "delete", "deleted")
    return cursor


def test_errors_have_their_codes(client: Driver, foreign_cursor: str) -> None:
    cases: list[tuple[str, dict[str, Any], str]] = [
        (FEED, {"cursor": foreign_cursor}, "CURSOR_EXPIRED"),
        (FEED, {"cursor": foreign_cursor[:-1]}, "INVALID_REQUEST"),
        (FEED, {"shard": 1}, "INVALID_REQUEST"),
        ("deleted", {}, "NOT_FOUND"),
        ("../x", {}, "INVALID_REQUEST"),
    ]
    for name, options, code in cases:
        with pytest.raises(CallError, match=code):
            client.call("read_feed", name, **options)
