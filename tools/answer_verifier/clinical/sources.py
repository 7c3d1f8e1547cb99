"""The data of the rules: the files that oncopool embeds, and tables.json, which is generated from its tables."""

import json
import sys
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import TypeVar

from ..document import JsonObject

T = TypeVar("T")

METHOD_DIRECTORY = Path(__file__).resolve().parents[3] / "internal" / "method"
TABLES: JsonObject = json.loads(Path(__file__).with_name("tables.json").read_bytes())


class RulesUnavailableError(Exception):
    """The rules that a document names cannot be applied, so its standings are neither confirmed nor refuted."""


def read_text(relative_path: str) -> str:
    try:
        return (METHOD_DIRECTORY / relative_path).read_text(encoding="utf-8")
    except FileNotFoundError as error:
        raise RulesUnavailableError(f"{error.filename} is missing; run the verifier in a checkout or an unpacked release archive") from error


def read_toml(relative_path: str) -> JsonObject:
    if sys.version_info >= (3, 11):
        import tomllib

        return tomllib.loads(read_text(relative_path))
    raise RulesUnavailableError("reading the rules needs Python 3.11")


def read_lines(relative_path: str) -> list[str]:
    """Return the lines that are neither empty nor comments."""
    return [line for line in read_text(relative_path).splitlines() if line and not line.startswith("#")]


def find_first(items: Iterable[T], is_match: Callable[[T], object]) -> T | None:
    return next((item for item in items if is_match(item)), None)


def list_unique(items: Iterable[T]) -> list[T]:
    return list(dict.fromkeys(items))


def join_alternatives(names: list[str]) -> str:
    return ", ".join(names[:-1]) + " or " + names[-1] if len(names) > 1 else "".join(names)
