import uuid
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing
from functools import cache

import pytest
from cluster import Cluster
from driver import ALL_CLIENTS, HTTP_CLIENTS, Driver
from proxy import Proxy


@pytest.fixture(scope="session")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    cluster = Cluster(tmp_path_factory.mktemp("cluster"))
    try:
        cluster.start()
        yield cluster
    finally:
        cluster.stop()


@pytest.fixture(scope="session")
def get_driver() -> Iterator[Callable[[str], Driver]]:
    with ExitStack() as drivers:
        yield cache(lambda name: drivers.enter_context(closing(Driver(name))))


@pytest.fixture(params=[*ALL_CLIENTS, "typescript-through-gateway"])
def client(request: pytest.FixtureRequest, get_driver: Callable[[str], Driver], cluster: Cluster) -> Driver:
    driver = get_driver(request.param.removesuffix("-through-gateway"))
    urls = cluster.node_urls if driver.name == request.param else [cluster.url]
    addresses = {"seeds": cluster.seeds} if driver.name == "java" else {"urls": urls}
    driver.connect(token=cluster.token, **addresses)
    return driver


@pytest.fixture
def proxy(cluster: Cluster) -> Iterator[Proxy]:
    with Proxy(cluster.url) as proxy:
        yield proxy


@pytest.fixture(params=HTTP_CLIENTS)
def http_client(
    request: pytest.FixtureRequest, get_driver: Callable[[str], Driver], cluster: Cluster, proxy: Proxy
) -> Driver:
    """It is connected through `proxy`."""
    driver = get_driver(request.param)
    driver.connect(urls=[proxy.url], token=cluster.token)
    return driver


@pytest.fixture
def root() -> str:
    return f"tests/{uuid.uuid4()}"
