"""Filters, projections, counts, multi-gets and scans, in all clients."""

import json
import subprocess
import uuid
from collections.abc import Callable
from typing import Any

import pytest
from cluster import LAUNCHER, Cluster
from driver import CallError, Driver, create_command

IS_OPEN = [{"field": "/status", "op": "eq", "value": "open"}]


def store_orders(client: Driver, root: str) -> None:
    """Of 250 orders, every fifth is open."""
    orders = [{"id": id, "status": "paid" if id % 5 else "open", "sum": {"net": 2**60 + id}} for id in range(250)]
    client.commit_batch(*(create_command("put", f"{root}/{order['id']}", order) for order in orders))


def store_profiles(client: Driver) -> str:
    """Returns a new collection of 20 roots, of which every second has an open profile."""
    collection = f"users-{uuid.uuid4()}"
    for id in range(20):
        client.commit_batch(
            create_command("put", f"{collection}/{id}/profile", {"id": id, "status": "paid" if id % 2 else "open"}),
            create_command("put", f"{collection}/{id}/profile/photo", {"status": "open"}),
        )
    return collection


def list_ids(documents: list[dict[str, Any]]) -> list[int]:
    return [item["document"]["id"] for item in documents]


def catch_error(call: Callable[[], object]) -> dict[str, Any]:
    with pytest.raises(CallError) as caught:
        call()
    return caught.value.reply


def test_subrings_filter_project_and_count(client: Driver, root: str) -> None:
    store_orders(client, root)
    exact_number = [{"field": "/sum/net", "op": "eq", "value": 2**60 + 7}]
    subrings = [
        {"where": IS_OPEN, "limit": 2, "order": "desc", "fields": ["/id"]},
        {"where": exact_number, "fields": ["/sum/net", "/absent"]},
        {"select": "count"},
        {"select": "count", "where": IS_OPEN, "limit": 20},
    ]

    last, exact, total, capped = client.send_command({"call": "read", "coordinate": root, "subrings": subrings})[
        "subrings"
    ]

    assert [item["document"] for item in last["documents"]] == [{"id": 245}, {"id": 240}]
    assert [item["document"] for item in exact["documents"]] == [{"sum": {"net": 2**60 + 7}}]
    assert (total["count"], total["documents"], total["cursor"]) == (250, [], None)
    assert capped["count"] == 20
    assert list_ids(client.call("list", root, where=IS_OPEN, fields=["/id"], page_size=7)) == list(range(0, 250, 5))
    assert client.call("count", root, where=IS_OPEN, after="99") == 30


def test_get_many_keeps_the_order_of_its_coordinates(client: Driver, root: str) -> None:
    other_root = f"{root}-other"
    versions = [client.call("put", coordinate, coordinate)["version"] for coordinate in (root, other_root)]

    assert client.call("get_many", [other_root, f"{root}/absent", root]) == [
        {"coordinate": other_root, "version": versions[1], "document": other_root},
        None,
        {"coordinate": root, "version": versions[0], "document": root},
    ]
    assert client.call("get_many", []) == []
    assert len(client.call("get_many", [root] * 1000)) == 1000
    assert catch_error(lambda: client.call("get_many", [root] * 1001))["code"] == "TOO_LARGE"


def test_get_many_returns_large_documents_up_to_the_size_of_a_reply(client: Driver, root: str) -> None:
    client.call("put", root, "x" * 1_000_000)

    assert [len(found["document"]) for found in client.call("get_many", [root] * 3)] == [1_000_000] * 3
    assert catch_error(lambda: client.call("get_many", [root] * 17))["code"] == "TOO_LARGE"


def test_segments_of_a_scan_yield_each_match_once(client: Driver) -> None:
    pattern = f"{store_profiles(client)}/*/profile"
    options = {"segment_count": 3, "where": IS_OPEN, "fields": ["/id"], "page_size": 2}

    documents = [item for segment in range(3) for item in client.call("scan", pattern, segment=segment, **options)]

    assert sorted((item["document"] for item in documents), key=str) == sorted(
        ({"id": id} for id in range(0, 20, 2)), key=str
    )
    assert len(client.call("scan", f"{pattern}/**")) == 40
    first = client.call("scan_page", pattern, page_size=5)
    rest = client.call("scan", pattern, cursor=first["cursor"], page_size=4)
    assert sorted(list_ids(first["documents"] + rest)) == list(range(20))


@pytest.mark.parametrize(
    ("call", "target", "options", "name"),
    [
        ("scan", "**/profile", {}, "pattern"),
        ("scan", "**", {"segment": 4, "segment_count": 4}, "segment"),
        ("scan", "**", {"cursor": "AAAA"}, "cursor"),
        ("list", "tests/1", {"fields": ["total"]}, "field"),
        ("count", "tests/1", {"where": [{"field": "/a", "op": "like", "value": 1}]}, "op"),
    ],
)
def test_invalid_read_is_refused_by_name(
    client: Driver, call: str, target: str, options: dict[str, Any], name: str
) -> None:
    error = catch_error(lambda: client.call(call, target, **options))
    assert error["code"] == "INVALID_REQUEST"
    assert name in error["message"]


def test_reads_obey_the_prefixes_of_a_token(client: Driver, cluster: Cluster, root: str) -> None:
    collection, other = store_profiles(client), store_profiles(client)
    prefixes = ["--prefix", collection, "--prefix", f"{other}/3"]
    token = cluster.run_command("token", "create", root.replace("/", "-"), "--role", "read", *prefixes)["token"]
    client.connect(token=token, **({"seeds": cluster.seeds} if client.name == "java" else {"urls": [cluster.url]}))

    assert sorted(list_ids(client.call("scan", f"{collection}/*/profile"))) == list(range(20))
    assert list_ids(client.call("scan", f"{other}/3/*")) == [3]
    assert list_ids(client.call("get_many", [f"{collection}/1/profile", f"{other}/3/profile"])) == [1, 3]
    for call, target in [
        ("scan", "**"),
        ("scan", "*/3/profile"),
        ("scan", f"{other}/*/profile"),
        ("scan", f"{other}/4/**"),
        ("count", f"{other}/4"),
        ("get_many", [f"{collection}/1/profile", f"{other}/4/profile"]),
    ]:
        with pytest.raises(CallError, match="FORBIDDEN"):
            client.call(call, target)


def test_commands_filter_count_get_and_scan(get_driver: Callable[[str], Driver], cluster: Cluster, root: str) -> None:
    client = get_driver("python-sync")
    client.connect(token=cluster.token, urls=[cluster.url])
    store_orders(client, root)
    where = ["--where", json.dumps(IS_OPEN)]

    assert cluster.run_command("read", root, "--count", *where)["subrings"][0]["count"] == 50
    page = cluster.run_command("read", root, ",limit=1,order=desc", "--field", "/id", *where)
    assert [item["document"] for item in page["subrings"][0]["documents"]] == [{"id": 245}]
    found, absent = cluster.run_command("get-many", f"{root}/7", f"{root}/absent")["results"]
    assert (found["document"]["id"], absent) == (7, None)
    scan = [str(LAUNCHER), "scan", f"{root}/*", *where, "--directory", str(cluster.directory)]
    first = subprocess.run([*scan, "--limit", "20"], capture_output=True, text=True, check=True)
    rest = subprocess.check_output([*scan, "--cursor", first.stderr.split()[-1]], text=True)
    assert list_ids(list(map(json.loads, (first.stdout + rest).splitlines()))) == list(range(0, 250, 5))
