"""What all clients do alike."""

from decimal import Decimal
from typing import Any

import pytest
from cluster import Cluster
from driver import CallError, Driver, create_command

EXACT_NUMBERS = [
    2**53 - 1,
    2**53 + 1,
    -(2**63),
    10**40 + 1,
    Decimal("0.1"),
    Decimal("0.30000000000000004"),
    Decimal("9007199254740993.5"),
    Decimal("0.1000000000000000000000000001"),
    Decimal("1E+400"),
    Decimal("-1.5E-400"),
]


def list_values(documents: list[dict[str, Any]]) -> list[Any]:
    return [item["document"] for item in documents]


@pytest.mark.parametrize(
    "document",
    [
        {"text": 'é😀\u2028"\\\n', "nested": [{"a": None}], "__proto__": {"b": 1}, "card": "[12345678901234567890"},
        None,
        False,
        0,
        "",
        [],
        "x" * 4_000_000,
    ],
    ids=["object", "null", "false", "zero", "empty_string", "empty_array", "large"],
)
def test_get_returns_what_put_has_stored(client: Driver, root: str, document: object) -> None:
    assert client.call("get", root) is None
    version = client.call("put", root, document)["version"]
    assert client.call("get", root) == {"coordinate": root, "version": version, "document": document}


def test_numbers_keep_every_digit_through_an_update(client: Driver, root: str) -> None:
    client.call("put", root, EXACT_NUMBERS)
    client.call("append", root, {"__proto__": "1234567890123456789"})
    assert client.get_document(root) == [*EXACT_NUMBERS, {"__proto__": "1234567890123456789"}]


def test_conditions_guard_each_write(client: Driver, root: str) -> None:
    old_version = client.call("create", root, {"a": 1})["version"]
    new_version = client.call("patch", root, {"b": 2}, if_version=old_version)["version"]
    for command in [
        create_command("create", root, {}),
        create_command("put", root, {}, if_absent=True),
        create_command("put", root, {}, if_version=old_version),
        create_command("patch", root, {"a": None}, if_version=old_version),
        create_command("delete", root, if_version=old_version),
    ]:
        with pytest.raises(CallError, match=r"^CONDITION_FAILED"):
            client.send_command(command)
    assert client.get_document(root) == {"a": 1, "b": 2}
    client.call("delete", root, if_version=new_version)
    assert client.call("get", root) is None


def test_delete_keeps_children_unless_it_is_recursive(client: Driver, root: str) -> None:
    client.call("put", f"{root}/child", 1)
    client.call("delete", root)
    assert client.get_document(f"{root}/child") == 1
    client.call("delete", root, recursive=True)
    assert client.call("get", f"{root}/child") is None


def test_batch_takes_effect_completely_or_not_at_all(client: Driver, root: str) -> None:
    version = client.call("put", f"{root}/cart", {})["version"]
    checkout = [
        create_command("put", f"{root}/order", {"a": 1}),
        create_command("patch", f"{root}/order", {"b": 2}),
        create_command("delete", f"{root}/cart"),
    ]
    with pytest.raises(CallError, match=r"^CONDITION_FAILED"):
        client.commit_batch(*checkout, create_command("check", f"{root}/order", if_absent=True))
    assert list_values(client.call("list", root)) == [{}]
    result = client.commit_batch(create_command("check", f"{root}/cart", if_version=version), *checkout)
    assert result["results"] == [{}, {"version": result["version"]}, {"version": result["version"]}, {}]
    assert client.call("list", root) == [
        {"coordinate": f"{root}/order", "version": result["version"], "document": {"a": 1, "b": 2}}
    ]


def test_page_has_each_subring_and_continues_at_its_cursor(client: Driver, root: str) -> None:
    orders = [create_command("put", f"{root}/orders/{index}", index) for index in range(12)]
    client.commit_batch(create_command("put", f"{root}/profile", "profile"), *orders)
    latest = {"path": "orders", "limit": 10, "order": "desc"}
    subrings = [{"path": "profile", "depth": 0}, latest, {"path": "billing"}]
    results = client.send_command({"call": "read", "coordinate": root, "subrings": subrings})["subrings"]
    assert [list_values(result["documents"]) for result in results] == [["profile"], list(range(11, 1, -1)), []]
    continuation = {"call": "read", "coordinate": root, "subrings": [{**latest, "cursor": results[1]["cursor"]}]}
    [rest] = client.send_command(continuation)["subrings"]
    assert (list_values(rest["documents"]), rest["cursor"]) == ([1, 0], None)


def test_list_follows_cursors_within_exact_bounds(client: Driver, root: str) -> None:
    numbers = list(range(2**53, 2**53 + 25))
    client.commit_batch(
        create_command("put", root, "parent"),
        create_command("put", f"{root}/{numbers[-1]}/detail", "detail"),
        *(create_command("put", f"{root}/{number}", number) for number in numbers),
    )
    assert list_values(client.call("list", root, page_size=4)) == ["parent", *numbers]
    assert list_values(client.call("list", root, page_size=4, depth=2)) == ["parent", *numbers, "detail"]
    bounded = client.call("list", root, page_size=4, order="desc", after=numbers[1], before=numbers[11])
    assert list_values(bounded) == ["parent", *numbers[10:1:-1]]


def test_concurrent_updates_lose_nothing(client: Driver, root: str) -> None:
    replies = client.run_parallel([create_command("append", root, index) for index in range(16)])
    assert [reply["result"]["document"][-1] for reply in replies] == list(range(16))
    assert sorted(client.get_document(root)) == list(range(16))


def test_repetition_with_an_idempotency_key_has_no_effect(client: Driver, root: str) -> None:
    first_result = client.call("put", root, 1, idempotency_key="key")
    client.call("put", root, 2)
    assert client.call("put", root, 1, idempotency_key="key") == first_result
    assert client.get_document(root) == 2


def test_concurrent_repetitions_of_a_conditional_write_all_succeed(client: Driver, root: str) -> None:
    """`update` relies on this when it takes CONDITION_FAILED after a lost response as final."""
    version = client.call("put", root, 0)["version"]
    for index in range(30):
        command = create_command("put", root, index, if_version=version, idempotency_key=f"key-{index}")
        replies = client.run_parallel([command] * 8)
        version = client.call("get", root)["version"]
        assert [reply.get("result", reply).get("version", reply) for reply in replies] == [version] * 8


@pytest.mark.parametrize(
    ("command", "code", "class_name"),
    [
        (create_command("patch", "tests/absent", {}), "NOT_FOUND", "NotFoundError"),
        (create_command("put", "tests/absent", 1, if_version="1"), "CONDITION_FAILED", "ConditionFailedError"),
        (create_command("patch", "tests/absent", []), "INVALID_DOCUMENT", "InvalidRequestError"),
        (create_command("delete", "tests/absent/", recursive=True), "INVALID_COORDINATE", "InvalidRequestError"),
        (create_command("get", "tests/../absent"), "INVALID_COORDINATE", "InvalidRequestError"),
        (create_command("put", "tests/\ud800", 1), "INVALID_COORDINATE", "InvalidRequestError"),
        (create_command("list", "tests"), "NOT_LOCAL", "InvalidRequestError"),
        (create_command("put", "tests/absent", "x" * (4 << 20)), "TOO_LARGE", "InvalidRequestError"),
    ],
)
def test_refusal_has_its_code_and_class(client: Driver, command: dict[str, Any], code: str, class_name: str) -> None:
    with pytest.raises(CallError, match=f"^{code}") as raised:
        client.send_command(command)
    assert raised.value.reply.get("class_name") == (None if client.name == "java" else class_name)


def test_invalid_token_is_refused(client: Driver, cluster: Cluster, root: str) -> None:
    addresses = {"seeds": cluster.seeds} if client.name == "java" else {"urls": [cluster.url]}
    client.connect(token="0" * 64, **addresses)
    with pytest.raises(CallError, match=r"^UNAUTHENTICATED"):
        client.call("get", root)
