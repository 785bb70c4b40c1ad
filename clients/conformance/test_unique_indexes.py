"""How all clients query a global index, and report a duplicate."""

from collections.abc import Iterator

import pytest
from cluster import Cluster, wait_until
from driver import CallError, Driver, create_command

INDEX = "by_email"


@pytest.fixture(scope="module", autouse=True)
def create_index(cluster: Cluster) -> Iterator[None]:
    cluster.run_command(
        "index", "create", INDEX, "--pattern=tests/*/login", "--field=/email", "--scope=global", "--unique"
    )
    yield
    cluster.run_command("index", "delete", INDEX)


def list_holders(client: Driver, email: str) -> list[str]:
    return [found["coordinate"] for found in client.call("query", INDEX, equals=[email])]


def test_query_without_a_root_follows_a_change(client: Driver, root: str) -> None:
    client.call("put", f"{root}/login", {"email": f"old@{root}"})
    assert list_holders(client, f"old@{root}") == [f"{root}/login"]

    client.call("patch", f"{root}/login", {"email": f"new@{root}"})

    assert (list_holders(client, f"old@{root}"), list_holders(client, f"new@{root}")) == ([], [f"{root}/login"])
    assert client.call("query_count", INDEX, equals=[f"new@{root}"]) == 1


def test_duplicate_names_its_index_and_operation(client: Driver, root: str) -> None:
    client.call("put", f"{root}/login", {"email": root})

    with pytest.raises(CallError, match=f"UNIQUE_VIOLATION.*{INDEX}") as refusal:
        client.commit_batch(
            create_command("put", f"{root}-other/profile", {}),
            create_command("put", f"{root}-other/login", {"email": root}),
        )

    reply = refusal.value.reply
    assert reply["operation_index"] == 1
    assert client.name == "java" or (reply["class_name"], reply["index"]) == ("UniqueViolationError", INDEX)
    assert client.call("get", f"{root}-other/profile") is None


def test_expiry_frees_a_unique_value(client: Driver, root: str) -> None:
    client.call("put", f"{root}/login", {"email": root}, ttl_seconds=1)
    wait_until(lambda: list_holders(client, root) == [])

    client.call("put", f"{root}-other/login", {"email": root}, ttl_seconds=1000)

    [found] = client.call("query", INDEX, equals=[root])
    assert (found["coordinate"], "expires_at" in found) == (f"{root}-other/login", True)
