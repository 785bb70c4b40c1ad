"""Coordinates as lists, which the Java client lacks."""

import pytest
from driver import CallError, Driver, create_command

STORED_SEGMENTS = {
    "plain": "plain",
    "a b+c?d#e&é😀": "a b+c?d#e&é😀",
    "100%": "100%",
    "a%20b": "a%20b",
    "...": "...",
    "a/b": "a%2Fb",
    "a%2Fb": "a%252Fb",
    "%/": "%%2F",
    "../other": "..%2Fother",
    ".": "%2E",
    "..": "%2E%2E",
    "%2E": "%252E",
    "a\n\x00\x7f\x85": "a%0A%00%7F%85",
}


def test_each_text_is_one_distinct_segment(http_client: Driver, root: str) -> None:
    prefix = root.split("/")
    http_client.commit_batch(*(create_command("put", [*prefix, text], text) for text in STORED_SEGMENTS))
    stored = {item["document"]: item["coordinate"] for item in http_client.call("list", prefix)}
    assert stored == {text: f"{root}/{segment}" for text, segment in STORED_SEGMENTS.items()}
    for text, coordinate in stored.items():
        assert http_client.get_document([*prefix, text]) == http_client.get_document(coordinate) == text


def test_integer_is_a_segment(http_client: Driver, root: str) -> None:
    http_client.call("put", [*root.split("/"), 7, 2**63 + 1], 1)
    assert http_client.get_document(f"{root}/7/{2**63 + 1}") == 1


@pytest.mark.parametrize("segment", ["", None, 1.5, True, ["a"]])
def test_missing_id_never_selects_the_parent(http_client: Driver, root: str, segment: object) -> None:
    for call in ("get", "delete"):
        with pytest.raises(CallError, match=r"^INVALID_COORDINATE"):
            http_client.call(call, [*root.split("/"), segment])
