#!/usr/bin/env python3
"""Recompute answers from their packets documents, following the specifications in answer_verifier/ and sharing no code with oncopool.

    verify_answer.py ANSWER.json PACKETS.json
    verify_answer.py DIRECTORY        (of NAME.answer.json and NAME.packets.json pairs)

Exits with 0 only if every answer is reproduced byte for byte, apart from whitespace between JSON tokens.
The standings and warnings of the clinical rules are inputs here. oncopool verify checks them.
"""

import hashlib
import json
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import lru_cache
from pathlib import Path

from answer_verifier.methods import METHODS
from answer_verifier.validation import check_notes_are_used, remove_whitespace

# What a malformed document can raise.
DOCUMENT_ERRORS = (ValueError, LookupError, TypeError, AttributeError, ArithmeticError, RecursionError)


@lru_cache(maxsize=1)  # check_tampering.py verifies many answers against one packets document.
def recompute_answer(packets_bytes: bytes) -> bytes:
    packets_bytes = remove_whitespace(packets_bytes)
    document = json.loads(packets_bytes)
    if document["method_version"] not in METHODS:
        raise ValueError(f"method_version is {document['method_version']}, expected one of {list(METHODS)}")
    method = METHODS[document["method_version"]]
    method.check_document(document, packets_bytes)
    answer = method.build_answer(document)
    check_notes_are_used(document, answer)
    return method.render_json(answer | {"packets_sha256": hashlib.sha256(packets_bytes).hexdigest()}).encode()


def verify_answer(answer_bytes: bytes, packets_bytes: bytes) -> None:
    """Raise ValueError, naming each member that differs, unless answer_bytes follows from packets_bytes."""
    expected_bytes = recompute_answer(packets_bytes)
    if remove_whitespace(answer_bytes) == expected_bytes:
        return
    expected = json.loads(expected_bytes)
    actual = json.loads(answer_bytes)
    differences = [
        f"{key} is {json.dumps(actual.get(key))}, expected {json.dumps(expected.get(key))}"
        for key in expected | actual
        if actual.get(key) != expected.get(key)
    ]
    raise ValueError("; ".join(differences) or "the values are equal, but the answer's JSON encoding differs")


def list_pairs(directory: Path) -> list[tuple[Path, Path]]:
    """Return a pair for every answer or packets file in directory, so that an unpaired file fails."""
    names = {path.name.rsplit(".", 2)[0] for kind in ("answer", "packets") for path in directory.glob(f"*.{kind}.json")}
    return [(directory / f"{name}.answer.json", directory / f"{name}.packets.json") for name in sorted(names)]


def verify_files(answer_path: Path, packets_path: Path) -> bool:
    """Return whether verify_answer accepts the files. Print the cause if it does not."""
    try:
        verify_answer(answer_path.read_bytes(), packets_path.read_bytes())
    except (OSError, *DOCUMENT_ERRORS) as error:
        print(f"{answer_path}: {type(error).__name__}: {error}", file=sys.stderr)
        return False
    return True


def main() -> int:
    paths = [Path(argument) for argument in sys.argv[1:]]
    if len(paths) not in (1, 2):
        print(__doc__, file=sys.stderr)
        return 2
    pairs = list_pairs(paths[0]) if len(paths) == 1 else [(paths[0], paths[1])]
    if not pairs:
        print(f"{paths[0]}: expected a directory of NAME.answer.json and NAME.packets.json files", file=sys.stderr)
        return 2
    with ProcessPoolExecutor(1 if len(pairs) == 1 else None) as executor:
        failure_count = list(executor.map(verify_files, *zip(*pairs))).count(False)
    print(f"{len(pairs) - failure_count} of {len(pairs)} answers reproduced byte for byte")
    print("not checked: the clinical standings, which oncopool verify checks")
    return 1 if failure_count else 0


if __name__ == "__main__":
    sys.exit(main())
