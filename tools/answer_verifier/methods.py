"""The functions that implement each method version."""

from collections.abc import Callable
from typing import Any, NamedTuple

from . import document, validation, version1, version2
from .document import JsonObject
from .version4 import answer as version4
from .version6 import answer as version6
from .version6 import encoding as version6_encoding
from .version6 import validation as version6_validation


class Method(NamedTuple):
    build_answer: Callable[[JsonObject], JsonObject]
    check_document: Callable[[JsonObject, bytes], None] = validation.check_document
    compute_std_errors: Callable[[JsonObject], list[float]] = validation.compute_std_errors
    render_json: Callable[[Any], str] = document.render_json


METHODS = {
    1: Method(version1.build_answer),
    2: Method(version2.build_answer),
    3: Method(version2.build_answer),
    4: Method(version4.build_answer),
    5: Method(version4.build_answer),
    6: Method(
        version6.build_answer, version6_validation.check_document, version6_validation.compute_std_errors,
        version6_encoding.render_json,
    ),
}
