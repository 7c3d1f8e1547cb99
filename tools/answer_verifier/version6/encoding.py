"""The JSON of the section Conventions of method-6.md."""

import json
import re
from typing import Any

from .. import document


def render_member(name: str, value: Any) -> str:
    if name == "std_error":
        return f'"{name}":[' + ",".join(f"{item:.3f}" for item in value) + "]"
    return f"{render_json(name)}:{render_json(value)}"


def render_json(value: Any) -> str:
    if isinstance(value, dict):
        return "{" + ",".join(render_member(name, item) for name, item in value.items()) + "}"
    if isinstance(value, list):
        return "[" + ",".join(map(render_json, value)) + "]"
    if isinstance(value, str):
        quoted = json.dumps(value, ensure_ascii=False)
        return re.sub("[<>&\u2028\u2029]", lambda match: f"\\u{ord(match[0]):04x}", quoted)
    return document.render_json(value)  # No number of the documents has over 6 decimals.
