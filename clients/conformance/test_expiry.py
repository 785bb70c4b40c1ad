"""How all clients set and read expiry times."""

import time
from collections.abc import Iterator
from datetime import datetime
from typing import Any

import pytest
from cluster import Cluster, wait_until
from driver import CallError, Driver, create_command, create_increment

FEED = "expiries"
FUTURE = "2100-01-02T03:04:05Z"


@pytest.fixture(scope="module")
def feed(cluster: Cluster) -> Iterator[str]:
    cluster.run_command("feed", "create", FEED, "--prefix", "tests", "--previous")
    yield FEED
    cluster.run_command("feed", "delete", FEED)


def test_each_write_takes_a_ttl(client: Driver, root: str) -> None:
    start = time.time()
    client.call("put", f"{root}/a", {}, ttl_seconds=1000)
    client.call("create", f"{root}/b", {}, ttl_seconds=1000)
    client.commit_batch(
        create_command("put", f"{root}/c", {}),
        create_command("patch", f"{root}/c", {"n": 1}, ttl_seconds=1000),
        create_increment(f"{root}/d", "/n", 1, create_if_absent=True, ttl_seconds=1000),
    )
    end = time.time()

    times = [datetime.fromisoformat(item["expires_at"]).timestamp() for item in client.call("list", root)]
    assert len(times) == 4
    assert all(start + 999 <= expiry_time <= end + 1001 for expiry_time in times)


def test_only_a_put_clears_the_expiry_time(client: Driver, root: str) -> None:
    client.call("put", root, {}, expires_at=FUTURE)
    client.call("patch", root, {"a": 1})
    results = client.commit_batch(create_increment(root, "/n", 1), create_command("get", root))["results"]

    assert results[1]["expires_at"] == FUTURE
    assert client.call("get", root)["expires_at"] == FUTURE
    assert client.call("get_many", [root])[0]["expires_at"] == FUTURE
    assert [item["expires_at"] for item in client.call("scan", root, fields=["/a"])] == [FUTURE]
    client.call("put", root, {})
    assert "expires_at" not in client.call("get", root)


def test_update_keeps_the_expiry_time(client: Driver, root: str) -> None:
    client.call("put", root, [], expires_at=FUTURE)

    client.call("append", root, 1)

    stored = client.call("get", root)
    assert (stored["document"], stored["expires_at"]) == ([1], FUTURE)


def test_feed_reports_the_expiry(client: Driver, root: str, feed: str) -> None:
    cursor = client.call("read_feed", feed, cursor="now", limit=0)["cursor"]
    client.call("put", root, {"a": 1}, ttl_seconds=1)

    wait_until(lambda: client.call("get", root) is None)

    changes: list[dict[str, Any]] = []
    while len(changes) < 2:
        page = client.call("read_feed", feed, cursor=cursor, wait_seconds=10)
        changes += [change for change in page["changes"] if change["coordinate"] == root]
        cursor = page["cursor"]
    put, expiry = changes
    assert (put["type"], expiry["type"], expiry["previous_document"]) == ("put", "expire", {"a": 1})
    assert datetime.fromisoformat(expiry["time"]) >= datetime.fromisoformat(put["expires_at"])


@pytest.mark.parametrize("ttl_seconds", [0, -1, 10**10])
def test_ttl_out_of_range_is_refused(client: Driver, root: str, ttl_seconds: int) -> None:
    with pytest.raises(CallError, match="ttl_seconds") as refusal:
        client.call("put", root, {}, ttl_seconds=ttl_seconds)

    assert refusal.value.reply["code"] == "INVALID_REQUEST"
    assert client.call("get", root) is None
