"""The clients of HTTP find the nodes, go to the owners, and leave a node that fails."""

import json
import signal
import time
import urllib.parse
import urllib.request
from collections.abc import Callable
from typing import Any

import pytest
from cluster import Cluster, wait_until
from driver import HTTP_CLIENTS, Driver
from proxy import Exchange, Proxy, create_reply, forward_request
from test_failover import ROUNDS_WITHOUT_FAULTS, Workload

SEGMENTS = ["0", "007", "8812", "1" * 20, "1" * 21, "-1", "٣", "Ångström 🛒", "x" * 250]
EMPTY_PAGE = b'{"subrings": [{"documents": []}]}'


@pytest.fixture(params=HTTP_CLIENTS)
def driver(request: pytest.FixtureRequest, get_driver: Callable[[str], Driver]) -> Driver:
    return get_driver(request.param)


def fetch_json(cluster: Cluster, url: str) -> tuple[Any, str]:
    """Returns the body and the history."""
    request = urllib.request.Request(url, headers={"authorization": f"Bearer {cluster.token}"})
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as response:
        return json.load(response), response.headers["arcstore-history"]


def find_first_owner(cluster: Cluster, coordinate: str) -> str:
    """Finds the route of `coordinate` through its arc, without computing a hash."""
    location, _ = fetch_json(cluster, f"{cluster.url}/v1/locate/{urllib.parse.quote(coordinate)}")
    status, _ = fetch_json(cluster, f"{cluster.url}/v1/status?arcs=true")
    table, _ = fetch_json(cluster, f"{cluster.node_urls[0]}/v1/routes")
    arc = next(arc for arc in status["arcs"] if arc["id"] == location["arcs"][0]["id"])
    route = min(table["routes"], key=lambda route: abs(route["start"] / 2**32 - arc["start"]))
    url = table["urls"][route["owners"][0]]
    return str(next(node["id"] for node in status["nodes"] if url == f"http://{node['address']}"))


def find_reader(driver: Driver, coordinate: str) -> str:
    page = driver.send_command({"call": "read", "coordinate": coordinate, "subrings": [{"depth": 0}], "options": {}})
    return str(page["nodes"][0])


def wait_for_first_owner(driver: Driver, cluster: Cluster, coordinate: str) -> str:
    """Returns the first owner once it has read a page. A client may leave it for a while if it is late."""
    owner_id = find_first_owner(cluster, coordinate)
    wait_until(lambda: find_reader(driver, coordinate) == owner_id)
    return owner_id


def is_called(driver: Driver, proxy: Proxy, coordinate: str) -> bool:
    request_count = len(proxy.requests)
    driver.call("delete", coordinate)
    return len(proxy.requests) > request_count


def test_a_page_goes_to_the_first_owner_of_its_root(driver: Driver, cluster: Cluster) -> None:
    driver.connect(urls=cluster.node_urls[:1], token=cluster.token)
    coordinates = ["12/a", *(f"a/{segment}/b" for segment in SEGMENTS)]
    assert len({wait_for_first_owner(driver, cluster, coordinate) for coordinate in coordinates}) > 1


def test_without_discovery_only_the_seed_is_called(driver: Driver, cluster: Cluster, root: str) -> None:
    with Proxy(cluster.node_urls[0]) as proxy:
        _, history = fetch_json(cluster, f"{cluster.node_urls[0]}/v1/status")
        proxy.faults = [create_reply(200, EMPTY_PAGE, arcstore_history=history)]
        driver.connect(urls=[proxy.url], token=cluster.token, discover_nodes=False)
        for index in range(10):
            driver.call("get", f"{root}{index}")
    assert [request.path for request in proxy.requests] == ["/v1/read"] * 10


def test_updates_take_effect_once_although_the_only_seed_is_killed(driver: Driver, cluster: Cluster, root: str) -> None:
    seed_id = find_first_owner(cluster, root)
    driver.connect(urls=[cluster.get_node_url(seed_id)], token=cluster.token)
    wait_until(lambda: find_reader(driver, f"roots/{time.time_ns()}") != seed_id)
    workload = Workload(driver, root)
    workload.run_rounds(1)
    try:
        workload.run_through_fault(lambda: cluster.signal_node(seed_id, signal.SIGKILL), ROUNDS_WITHOUT_FAULTS)
    finally:
        cluster.restart_nodes()
    workload.check_results()


def test_a_paused_owner_does_not_hold_a_page_until_the_timeout(driver: Driver, cluster: Cluster, root: str) -> None:
    driver.connect(urls=cluster.node_urls, token=cluster.token, timeout=300)
    driver.call("put", root, 1)
    reader_id = wait_for_first_owner(driver, cluster, root)
    cluster.signal_node(reader_id, signal.SIGSTOP)
    try:
        start_time = time.monotonic()
        assert [driver.get_document(root) for _ in range(20)] == [1] * 20
        # The ordinary timeout of an attempt is 100 s.
        assert time.monotonic() - start_time < 90
    finally:
        cluster.signal_node(reader_id, signal.SIGCONT)


def test_outdated_routes_are_corrected_by_the_refusal(driver: Driver, cluster: Cluster, root: str) -> None:
    with Proxy(cluster.node_urls[0]) as seed, Proxy(cluster.node_urls[0]) as outdated:
        _, history = fetch_json(cluster, f"{cluster.node_urls[0]}/v1/status")
        routes = [{"start": 0, "owners": [0], "is_split": False}]
        table = {"root_depths": [], "urls": [outdated.url, cluster.node_urls[1]], "routes": routes}
        refusal = {"error": "NOT_OWNER", "message": "injected", "owners": [cluster.node_urls[1]]}

        def serve_outdated_routes(exchange: Exchange) -> None:
            """A write can overtake the request for the routes, and a client repeats that request after a timeout."""
            if exchange.path == "/v1/routes" and not outdated.requests:
                exchange.send_reply(200, json.dumps(table).encode())
            else:
                forward_request(exchange)

        seed.faults = [create_reply(200, EMPTY_PAGE, arcstore_history=history)]
        seed.default_fault = serve_outdated_routes
        outdated.default_fault = create_reply(421, json.dumps(refusal).encode())
        driver.connect(urls=[seed.url], token=cluster.token, timeout=300)
        driver.call("get", root)
        write_count = 0

        def write_to_outdated_owner() -> bool:
            nonlocal write_count
            driver.call("put", root, write_count := write_count + 1)
            return bool(outdated.requests)

        wait_until(write_to_outdated_owner)
        # The last write went from the outdated owner to the named one.
        assert [request.path for request in seed.requests].count("/v1/batch") == write_count - 1
        assert driver.get_document(root) == write_count
        wait_until(lambda: not is_called(driver, outdated, root))


def test_the_entries_in_a_result_are_returned(driver: Driver, cluster: Cluster, root: str) -> None:
    returned_entries: list[set[str]] = []

    def record_entries(exchange: Exchange) -> None:
        returned_entries.append(set(exchange.headers["arcstore-history"].split(",")))
        exchange.send_reply(200, EMPTY_PAGE)

    page = b'{"history": "0000-ffff.0.2=6", "subrings": [{"documents": []}]}'
    with Proxy(cluster.url) as proxy:
        proxy.faults = [create_reply(200, page, arcstore_history="*.0=1,0000-ffff.0.1=5"), record_entries]
        driver.connect(urls=[proxy.url], token=cluster.token, discover_nodes=False)
        for _ in range(2):
            driver.call("get", root)
    assert returned_entries == [{"*.0=1", "0000-ffff.0.1=5", "0000-ffff.0.2=6"}]


def test_the_greatest_entry_of_each_name_is_returned(driver: Driver, cluster: Cluster, root: str) -> None:
    returned_entries: list[set[str]] = []

    def record_entries(exchange: Exchange) -> None:
        returned_entries.append(set(exchange.headers["arcstore-history"].split(",")))
        exchange.send_reply(200, EMPTY_PAGE)

    with Proxy(cluster.url) as proxy:
        proxy.faults = [
            create_reply(200, EMPTY_PAGE, arcstore_history="*.0=1,0000-ffff.0.1=5,0000-ffff.0.2=5"),
            create_reply(200, EMPTY_PAGE, arcstore_history="*.0=2,0000-ffff.0.1=4,0000-ffff.0.2=6"),
            record_entries,
        ]
        driver.connect(urls=[proxy.url], token=cluster.token, discover_nodes=False)
        for _ in range(3):
            driver.call("get", root)
    assert returned_entries == [{"*.0=2", "0000-ffff.0.1=5", "0000-ffff.0.2=6"}]
