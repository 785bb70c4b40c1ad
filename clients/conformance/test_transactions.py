"""Increments, conditions on fields, gets and transactions, in all clients."""

import uuid
from decimal import Decimal
from typing import Any

import pytest
from cluster import Cluster
from driver import CallError, Command, Driver, create_command, create_increment


def create_checkout(seller: str, shopper: str, order_id: int) -> list[Command]:
    return [
        create_command("create", f"{shopper}/orders/{order_id}", {}),
        create_increment(f"{seller}/stock", "/count", -1, min=0),
        create_command("create", f"{seller}/orders/{order_id}", {}),
    ]


def connect_with_new_token(client: Driver, cluster: Cluster, *options: str) -> None:
    token = cluster.run_command("token", "create", f"token-{uuid.uuid4().hex}", *options)["token"]
    client.connect(token=token, **({"seeds": cluster.seeds} if client.name == "java" else {"urls": [cluster.url]}))


def test_increment_keeps_every_digit_and_its_bounds(client: Driver, root: str) -> None:
    with pytest.raises(CallError, match=r"^NOT_FOUND"):
        client.send_command(create_increment(root, "/n", 1))
    assert client.send_command(create_increment(root, "/n", 2**53 + 1, create_if_absent=True))["value"] == 2**53 + 1
    fraction = Decimal("0.1000000000000000000001")
    total = Decimal("9007199254740993.1000000000000000000001")
    result = client.send_command(create_increment(root, "/n", fraction, min=total, max=total))
    assert result == {"version": client.call("get", root)["version"], "value": total}
    for command in [
        create_increment(root, "/n", Decimal("1E-22"), max=total),
        create_increment(root, "/n", Decimal("-1E-22"), min=total),
        create_increment(root, "/other", -1, min=0),
    ]:
        with pytest.raises(CallError, match=r"^CONDITION_FAILED"):
            client.send_command(command)
    assert client.get_document(root) == {"n": total}


@pytest.mark.parametrize(
    ("predicate", "is_satisfied"),
    [
        ({"field": "/id", "op": "eq", "value": 2**53 + 1}, True),
        ({"field": "/id", "op": "eq", "value": 2**53}, False),
        ({"field": "/status", "op": "ge", "value": "valid"}, True),
        ({"field": "/status", "op": "ne", "value": "valid"}, False),
        ({"field": "/note", "op": "eq", "value": None}, True),
        ({"field": "/missing", "op": "exists"}, False),
        ({"field": "/missing", "op": "exists", "value": False}, True),
    ],
)
def test_predicates_guard_a_write(client: Driver, root: str, predicate: dict[str, Any], is_satisfied: bool) -> None:
    client.call("put", root, {"id": 2**53 + 1, "status": "valid", "note": None})
    patch = create_command("patch", root, {"paid": True}, if_=[{"field": "/id", "op": "exists"}, predicate])
    [reply] = client.run_parallel([patch])
    assert reply.get("code") == (None if is_satisfied else "CONDITION_FAILED")
    assert ("paid" in client.get_document(root)) == is_satisfied


def test_if_exists_needs_a_document(client: Driver, root: str) -> None:
    with pytest.raises(CallError, match=r"^CONDITION_FAILED"):
        client.call("put", root, 1, if_exists=True)
    client.call("put", root, 2)
    client.call("delete", root, if_exists=True)
    assert client.call("get", root) is None


def test_transaction_spans_roots_and_returns_each_result(client: Driver, root: str) -> None:
    stock_version = client.call("put", f"{root}/stock", {"count": 1})["version"]
    checkout = create_checkout(root, f"{root}-shopper", 1)
    with pytest.raises(CallError, match=r"^NOT_LOCAL"):
        client.commit_batch(*checkout)
    gets = [create_command("get", f"{root}/stock"), create_command("get", f"{root}-shopper/absent")]
    result = client.commit_transaction(*gets, *checkout, idempotency_key="checkout")
    stored = {"version": result["version"]}
    old_stock = {"version": stock_version, "document": {"count": 1}}
    assert result["results"] == [old_stock, {}, stored, {**stored, "value": 0}, stored]
    assert client.commit_transaction(*gets, *checkout, idempotency_key="checkout") == result

    with pytest.raises(CallError, match=r"^CONDITION_FAILED") as raised:
        client.commit_transaction(*create_checkout(root, f"{root}-shopper", 2))
    assert raised.value.reply["operation_index"] == 1
    assert len(client.call("list", f"{root}-shopper/orders")) == 1


def test_concurrent_buyers_get_each_item_once(client: Driver, root: str) -> None:
    client.call("put", f"{root}/stock", {"count": 10})
    replies = client.run_parallel(
        [{"call": "transaction", "operations": create_checkout(root, f"{root}-{index}", index)} for index in range(24)]
    )
    assert sorted(reply["result"]["results"][1]["value"] for reply in replies if "result" in reply) == list(range(10))
    assert [reply["code"] for reply in replies if "code" in reply] == ["CONDITION_FAILED"] * 14
    assert len(client.call("list", f"{root}/orders")) == 10


def test_transaction_needs_the_role_and_each_prefix(client: Driver, cluster: Cluster, root: str) -> None:
    shopper = f"{root}-shopper"
    client.call("put", f"{root}/stock", {"count": 5})
    gets = [create_command("get", f"{root}/stock"), create_command("get", f"{shopper}/orders/1")]
    prefixes = ["--prefix", root, "--prefix", f"{shopper}/orders"]

    connect_with_new_token(client, cluster, "--role", "write", *prefixes)
    client.commit_transaction(*create_checkout(root, shopper, 1))
    for outside in [create_command("get", f"{shopper}/billing"), create_command("check", shopper, if_absent=True)]:
        with pytest.raises(CallError, match=r"^FORBIDDEN"):
            client.commit_transaction(*create_checkout(root, shopper, 2), outside)

    connect_with_new_token(client, cluster, "--role", "read", *prefixes)
    with pytest.raises(CallError, match=r"^FORBIDDEN"):
        client.commit_transaction(*create_checkout(root, shopper, 3))
    assert [result["document"] for result in client.commit_transaction(*gets)["results"]] == [{"count": 4}, {}]
