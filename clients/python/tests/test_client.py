"""What clients/conformance cannot express."""

import asyncio
import multiprocessing
import pickle
import socket
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest
import urllib3

from arcstore import Arcstore, AsyncArcstore, InvalidRequestError, OutcomeUnknownError, TestStore, start_test_store

pytestmark = pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")


@pytest.fixture(scope="module")
def store() -> Iterator[TestStore]:
    with start_test_store() as store:
        yield store


@pytest.fixture
def db(store: TestStore) -> Iterator[Arcstore]:
    with Arcstore([store.url], store.token) as db:
        yield db


@pytest.fixture
def listener() -> Iterator[socket.socket]:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.settimeout(60)
        yield listener


def get_url(listener: socket.socket) -> str:
    return f"http://127.0.0.1:{listener.getsockname()[1]}"


def run_in_children(*functions: Callable[[], object]) -> None:
    children = [multiprocessing.get_context("fork").Process(target=function, daemon=True) for function in functions]
    for child in children:
        child.start()
    for child in children:
        child.join(60)
    assert [child.exitcode for child in children] == [0] * len(children)


def test_commit_with_an_unreadable_result_is_not_reported_as_refused(db: Arcstore, store: TestStore) -> None:
    headers = {"authorization": f"Bearer {store.token}"}
    urllib3.request("PUT", f"{store.url}/v1/documents/exponents/1/a", body=b"1e9999999999999999999", headers=headers)
    with pytest.raises(InvalidRequestError, match="exponent"):
        db.get("exponents/1/a")
    with pytest.raises(OutcomeUnknownError, match="exponent"):
        db.transaction().put("exponents/1/b", 1).get("exponents/1/a").commit()
    assert db.get("exponents/1/b") is not None


def check_round_trips(db: Arcstore, name: str) -> None:
    for index in range(100):
        version = db.put(["forks", name], index)["version"]
        assert db.get(["forks", name]) == {"coordinate": f"forks/{name}", "version": version, "document": index}


@pytest.mark.parametrize("is_closed", [False, True])
def test_children_use_the_client_of_their_parent(db: Arcstore, is_closed: bool) -> None:
    check_round_trips(db, "parent")
    if is_closed:
        db.close()
    run_in_children(*(partial(check_round_trips, db, f"child-{index}") for index in range(4)), db.close)
    check_round_trips(db, "parent")


def test_child_does_not_wait_for_a_connection_of_its_parent(listener: socket.socket) -> None:
    db = Arcstore([get_url(listener)], "token", max_connections=1)

    def send_write(timeout: float) -> None:
        with pytest.raises(OutcomeUnknownError):
            db.put("a/b", 1, timeout=timeout)

    with ThreadPoolExecutor() as threads:
        parent_write = threads.submit(send_write, 9)
        with listener.accept()[0]:
            run_in_children(partial(send_write, 0.9))
        parent_write.result()


def test_async_client_works_in_a_child_and_on_a_second_loop(store: TestStore) -> None:
    db = AsyncArcstore([store.url], store.token)

    async def increment_counter() -> None:
        async with db:
            await db.update("forks/async", lambda count: (count or 0) + 1)

    with asyncio.Runner() as runner:
        runner.run(db.put("forks/async", 0))
        run_in_children(*[lambda: asyncio.run(increment_counter())] * 4)
        runner.run(increment_counter())
    asyncio.run(increment_counter())
    with Arcstore([store.url], store.token) as sync_db:
        assert [item["document"] for item in sync_db.list("forks/async")] == [6]


def test_cancellation_closes_the_connection(listener: socket.socket) -> None:
    async def cancel_read() -> None:
        async with AsyncArcstore([get_url(listener)], "token", timeout=300) as db:
            read = asyncio.create_task(db.get("a/b"))
            connection, _ = await asyncio.to_thread(listener.accept)
            connection.settimeout(60)
            with connection, connection.makefile("rb") as stream:
                assert await asyncio.to_thread(stream.readline) == b"POST /v1/read HTTP/1.1\r\n"
                read.cancel()
                with pytest.raises(asyncio.CancelledError):
                    await read
                await asyncio.to_thread(stream.read)

    asyncio.run(cancel_read())


def test_error_keeps_its_fields_between_processes(listener: socket.socket) -> None:
    with pytest.raises(OutcomeUnknownError) as raised:
        Arcstore([get_url(listener)], "token").put("a/b", 1, idempotency_key="key", timeout=0.5)
    copy = pickle.loads(pickle.dumps(raised.value))
    assert (type(copy), copy.code, copy.idempotency_key) == (OutcomeUnknownError, "OUTCOME_UNKNOWN", "key")


def test_update_repeats_its_function_after_a_conflict_and_can_write_nothing(db: Arcstore) -> None:
    def increment_count(count: int) -> int:
        if count == 1:
            db.put("a/counter", 10)
        return count + 1

    db.put("a/counter", 1)
    updated = db.update("a/counter", increment_count)
    assert updated is not None
    assert updated["document"] == 11
    assert db.update("a/counter", lambda _: None) == updated


def test_reset_empties_the_store_and_a_child_cannot_stop_it(store: TestStore, db: Arcstore) -> None:
    run_in_children(store.stop)
    db.put("a/reset", 1)
    store.reset()
    assert db.get("a/reset") is None


def test_missing_launcher_is_reported() -> None:
    with pytest.raises(RuntimeError, match="ARCSTORE_COMMAND"):
        start_test_store("/absent")
