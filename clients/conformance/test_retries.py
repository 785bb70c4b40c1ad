"""The rules of the HTTP clients for failed attempts."""

import subprocess
import time
from pathlib import Path

import pytest
from cluster import LAUNCHER, Cluster
from driver import CallError, Driver, create_command, create_increment
from proxy import (
    Exchange,
    Fault,
    Proxy,
    create_refusal,
    create_reply,
    drop_request,
    drop_response,
    forward_request,
    trickle_response,
    truncate_response,
    withhold_response,
)

AMBIGUOUS_FAULTS = {
    "dropped": drop_response,
    "truncated": truncate_response,
    "outcome_unknown": create_refusal(504, "OUTCOME_UNKNOWN", is_applied=True),
    "foreign_503": create_reply(503, b"<html>", is_applied=True),
    "foreign_200": create_reply(200, b"{}", is_applied=True),
}


@pytest.mark.parametrize("fault", AMBIGUOUS_FAULTS.values(), ids=AMBIGUOUS_FAULTS)
def test_update_takes_effect_once_after_a_lost_response(
    http_client: Driver, proxy: Proxy, root: str, fault: Fault
) -> None:
    proxy.faults = [fault, forward_request, fault]
    http_client.call("append", root, 1)
    assert [request.path for request in proxy.requests] == ["/v1/read"] * 2 + ["/v1/batch"] * 2
    assert http_client.get_document(root) == [1]


@pytest.mark.parametrize("fault", AMBIGUOUS_FAULTS.values(), ids=AMBIGUOUS_FAULTS)
def test_refusal_after_a_lost_response_is_an_unknown_outcome(
    http_client: Driver, proxy: Proxy, root: str, fault: Fault
) -> None:
    proxy.faults = [fault, create_refusal(503, "DRAINING")]
    with pytest.raises(CallError, match=r"^OUTCOME_UNKNOWN.*DRAINING") as raised:
        http_client.call("create", root, 1)
    assert raised.value.reply["class_name"] == "OutcomeUnknownError"
    result = http_client.call("create", root, 1, idempotency_key=raised.value.reply["idempotency_key"])
    assert result["version"] == http_client.call("get", root)["version"]


def test_only_a_version_conflict_settles_a_delayed_attempt(http_client: Driver, proxy: Proxy, root: str) -> None:
    old_version = http_client.call("put", root, 1)["version"]
    http_client.call("put", root, 2)
    proxy.faults = [drop_request]
    with pytest.raises(CallError, match=r"^CONDITION_FAILED"):
        http_client.call("put", root, 3, if_version=old_version)
    # After a delete, the first attempt could still create the document.
    proxy.faults = [drop_request]
    with pytest.raises(CallError, match=r"^OUTCOME_UNKNOWN"):
        http_client.call("create", root, 3)


def test_each_call_has_its_own_key(http_client: Driver, proxy: Proxy, root: str) -> None:
    proxy.faults = [create_refusal(429, "OVERLOADED"), create_refusal(503, "UNAVAILABLE")]
    assert http_client.call("put", root, 1) != http_client.call("put", root, 1)
    keys = [request.idempotency_key for request in proxy.requests]
    assert keys[0] == keys[1] == keys[2] != keys[3]


@pytest.mark.parametrize(
    ("fault", "code", "class_name"),
    [
        (create_refusal(503, "DRAINING"), "DRAINING", "DrainingError"),
        (create_refusal(403, "FORBIDDEN"), "FORBIDDEN", "ForbiddenError"),
        (create_refusal(401, "UNAUTHENTICATED"), "UNAUTHENTICATED", "UnauthenticatedError"),
        (create_refusal(507, "DISK_FULL"), "DISK_FULL", "DiskFullError"),
        (create_refusal(500, "DATA_DAMAGED"), "DATA_DAMAGED", "DataDamagedError"),
        (create_refusal(404, "UNKNOWN_ROUTE"), "UNKNOWN_ROUTE", "ArcstoreError"),
        (create_refusal(429, "OVERLOADED", retry_after="60"), "OVERLOADED", "OverloadedError"),
        (create_refusal(503, "UNAVAILABLE", retry_after="60"), "UNAVAILABLE", "UnavailableError"),
        (create_reply(404, b"<html>"), "UNEXPECTED_RESPONSE", "ArcstoreError"),
        (create_reply(307, b"", location="/other"), "UNEXPECTED_RESPONSE", "ArcstoreError"),
    ],
)
def test_final_refusal_is_not_retried(
    http_client: Driver, proxy: Proxy, root: str, fault: Fault, code: str, class_name: str
) -> None:
    proxy.default_fault = fault
    replies = http_client.run_parallel([create_command("get", root), create_command("put", root, 1)])
    assert [(reply["code"], reply["class_name"]) for reply in replies] == [(code, class_name)] * 2
    assert len(proxy.requests) == 2


def test_error_names_the_failed_operation(http_client: Driver, proxy: Proxy, root: str) -> None:
    proxy.faults = [create_reply(412, b'{"error": "CONDITION_FAILED", "message": "injected", "operation_index": 0}')]
    with pytest.raises(CallError) as raised:
        http_client.call("create", root, 1)
    assert raised.value.reply["operation_index"] == 0


def test_retry_waits_for_retry_after(http_client: Driver, proxy: Proxy, root: str) -> None:
    proxy.faults = [create_refusal(429, "OVERLOADED", retry_after="1")]
    start_time = time.monotonic()
    http_client.call("put", root, 1)
    assert time.monotonic() - start_time >= 1


def test_budget_bounds_the_retries_of_an_outage(http_client: Driver, proxy: Proxy, root: str) -> None:
    proxy.default_fault = create_refusal(503, "UNAVAILABLE")
    start_time = time.monotonic()
    replies = http_client.run_parallel([create_command("get", root)] * 200)
    assert {reply["code"] for reply in replies} == {"UNAVAILABLE"}
    assert 200 + 100 <= len(proxy.requests) <= 200 + 100 + 10 * (time.monotonic() - start_time)


@pytest.mark.parametrize("fault", [withhold_response, trickle_response])
def test_timeout_closes_the_connection(http_client: Driver, proxy: Proxy, root: str, fault: Fault) -> None:
    http_client.call("put", f"{root}/other", "other")
    proxy.faults = [fault]
    with pytest.raises(CallError, match=r"^UNAVAILABLE"):
        http_client.call("get", root, timeout=0.9)
    proxy.faults = [fault]
    with pytest.raises(CallError, match=r"^OUTCOME_UNKNOWN"):
        http_client.call("put", root, 1, timeout=0.9)
    assert http_client.get_document(f"{root}/other") == "other"
    assert len({request.client_port for request in proxy.requests[1:]}) == 3


def test_calls_share_a_bounded_pool(http_client: Driver, proxy: Proxy, cluster: Cluster, root: str) -> None:
    http_client.connect(urls=[proxy.url], token=cluster.token, max_connections=3)
    assert http_client.run_parallel([create_command("get", root)] * 50) == [{"result": None}] * 50
    assert len({request.client_port for request in proxy.requests}) <= 3


def test_list_continues_after_an_empty_page(http_client: Driver, proxy: Proxy, root: str) -> None:
    http_client.commit_batch(*(create_command("put", f"{root}/{index}", index) for index in range(2)))
    [first] = http_client.send_command({"call": "read", "coordinate": root, "subrings": [{"limit": 1}]})["subrings"]
    proxy.faults = [create_reply(200, b'{"subrings":[{"documents":[],"cursor":"%s"}]}' % first["cursor"].encode())]
    assert [item["document"] for item in http_client.call("list", root)] == [1]


def test_refused_connection_is_a_definite_failure(http_client: Driver, cluster: Cluster, root: str) -> None:
    http_client.connect(urls=[cluster.unused_url], token=cluster.token)
    with pytest.raises(CallError, match=r"^UNAVAILABLE"):
        http_client.call("put", root, 1, timeout=0.5)


@pytest.mark.parametrize(
    "fault", [withhold_response, drop_request, create_refusal(503, "UNAVAILABLE", retry_after="60")]
)
def test_calls_avoid_a_failed_url(http_client: Driver, proxy: Proxy, cluster: Cluster, root: str, fault: Fault) -> None:
    proxy.default_fault = fault
    http_client.connect(urls=[proxy.url, cluster.unused_url, cluster.url], token=cluster.token, timeout=9)
    start_time = time.monotonic()
    for index in range(10):
        http_client.call("append", root, index)
    assert http_client.get_document(root) == list(range(10))
    assert 1 <= len(proxy.requests) <= 1 + (time.monotonic() - start_time) / 5


def test_url_can_have_a_path(http_client: Driver, proxy: Proxy, cluster: Cluster, root: str) -> None:
    def strip_prefix(exchange: Exchange) -> None:
        exchange.path = exchange.path.removeprefix("/store")
        forward_request(exchange)

    proxy.default_fault = strip_prefix
    http_client.connect(urls=[f"{proxy.url}/store/"], token=cluster.token)
    assert http_client.call("get", root) is None
    assert proxy.requests[0].path == "/store/v1/read"


def test_tls_verifies_the_authority_and_the_host(
    http_client: Driver, cluster: Cluster, root: str, tmp_path: Path
) -> None:
    subprocess.run([LAUNCHER, "certificates", "create", "--output", tmp_path, "--gateways", "localhost"], check=True)
    ca_file = str(tmp_path / "ca.crt")
    with cluster.run_extra_gateway("--tls-directory", tmp_path / "gateways/localhost"):
        url = f"https://localhost:{cluster.extra_port}"
        for settings in ({"urls": [url]}, {"urls": [url.replace("localhost", "127.0.0.1")], "ca_file": ca_file}):
            http_client.connect(token=cluster.token, timeout=300, **settings)
            with pytest.raises(CallError, match=r"^UNAVAILABLE.*certificate"):
                http_client.call("put", root, 1)
        http_client.connect(urls=[url], token=cluster.token, ca_file=ca_file)
        http_client.call("create", root, 2)
        assert http_client.get_document(root) == 2


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("urls", []),
        ("urls", "http://127.0.0.1:7400"),
        ("urls", ["127.0.0.1:7400"]),
        ("urls", ["https://user:secret@localhost"]),
        ("urls", ["http://gateway.invalid"]),
        ("token", "secret\n"),
        ("timeout", 0),
        ("timeout", 301),
        ("max_connections", 0),
    ],
)
def test_invalid_setting_is_refused_by_name(http_client: Driver, proxy: Proxy, name: str, value: object) -> None:
    with pytest.raises(CallError, match=f"(?i)^INVALID_REQUEST.*{name.replace('_', '_?')}") as raised:
        http_client.connect(**{"urls": [proxy.url], "token": "token", name: value})
    assert "secret" not in str(raised.value)


@pytest.mark.parametrize("fault", AMBIGUOUS_FAULTS.values(), ids=AMBIGUOUS_FAULTS)
def test_transaction_takes_effect_once_after_a_lost_response(
    http_client: Driver, proxy: Proxy, root: str, fault: Fault
) -> None:
    proxy.faults = [fault]
    increments = [create_increment(each, "/n", 1, max=1, create_if_absent=True) for each in (root, f"{root}-other")]
    assert [result["value"] for result in http_client.commit_transaction(*increments)["results"]] == [1, 1]
    assert [request.path for request in proxy.requests] == ["/v1/transaction"] * 2


def test_transaction_of_gets_has_no_key_and_no_unknown_outcome(http_client: Driver, proxy: Proxy, root: str) -> None:
    proxy.faults = [drop_response, create_refusal(503, "DRAINING")]
    with pytest.raises(CallError, match=r"^DRAINING"):
        http_client.commit_transaction(create_command("get", root), create_command("get", f"{root}-other"))
    assert [request.idempotency_key for request in proxy.requests] == [None, None]
