"""Check that verify_answer.py and oncopool verify reject altered documents, and that they agree on which packets documents are valid.

    check_tampering.py ONCOPOOL DIRECTORY        (written by ONCOPOOL evaluate --write-documents)

An altered packets document gets valid std_error values and a matching packets_sha256, so that neither is the cause of its rejection.
"""

import hashlib
import json
import subprocess
import sys
import tempfile
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any

from answer_verifier.document import JsonObject, render_json
from answer_verifier.validation import compute_std_errors
from verify_answer import ANSWER_BUILDERS, DOCUMENT_ERRORS, list_pairs, verify_answer

SAMPLING_INTERVAL = 53
COPY_SUFFIX = " (copy)"


def generate_alterations(value: Any, increments: tuple[int, ...] = (1,)) -> Iterator[Any]:
    """Yield copies of value with one scalar changed, an integer by each of increments. Of a list, the first element is changed or removed."""
    if isinstance(value, dict):
        yield from (value | {key: altered} for key, item in value.items() for altered in generate_alterations(item, increments))
    elif isinstance(value, list):
        yield value[1:] if value else ["x"]
        yield from ([altered, *value[1:]] for item in value[:1] for altered in generate_alterations(item, increments))
    elif isinstance(value, bool):
        yield not value
    elif isinstance(value, str):
        yield value + "x"
    elif isinstance(value, float):
        yield value + 0.000001
    else:
        yield from (value + increment for increment in increments)


def render_without_suffix(value: JsonObject) -> bytes:
    return render_json(value).replace(COPY_SUFFIX, "").encode()


def repeat_first_included_site(packets_bytes: bytes) -> tuple[bytes, bytes]:
    """Return documents in which one site counts twice, with the answer recomputed from both copies of its packet."""
    document = json.loads(packets_bytes)
    index = [site["state"] for site in document["sites"]].index("included")
    # The builders refuse a repeated name, so the copy has COPY_SUFFIX until it is rendered.
    renamed = {"site": document["sites"][index]["site"] + COPY_SUFFIX}
    document["sites"].insert(index + 1, document["sites"][index] | renamed)
    document["packets"].insert(1, document["packets"][0] | renamed)
    altered_bytes = render_without_suffix(document)
    answer = ANSWER_BUILDERS[document["method_version"]](document) | {"packets_sha256": hashlib.sha256(altered_bytes).hexdigest()}
    return render_without_suffix(answer), altered_bytes


def generate_tampered_pairs(answer_bytes: bytes, packets_bytes: bytes) -> Iterator[tuple[str, bytes, bytes]]:
    """Yield the kind of each alteration, with its answer and packets documents."""
    answer, document = json.loads(answer_bytes), json.loads(packets_bytes)
    for altered in generate_alterations(answer):
        yield f"version {document['method_version']} answers", render_json(altered).encode(), packets_bytes
    if document["packets"]:
        yield f"version {document['method_version']} repeated sites", *repeat_first_included_site(packets_bytes)
    if answer["ranking"]:
        for packet in document["packets"]:
            packet["responders"], packet["non_responders"] = packet["non_responders"], packet["responders"]
        altered_bytes = render_json(document).encode()
        answer["packets_sha256"] = hashlib.sha256(altered_bytes).hexdigest()
        yield f"version {document['method_version']} packets", render_json(answer).encode(), altered_bytes


def list_accepting_verifiers(executable: str, answer_bytes: bytes, packets_bytes: bytes) -> list[str]:
    with tempfile.TemporaryDirectory() as directory:
        answer_path, packets_path = Path(directory, "answer.json"), Path(directory, "packets.json")
        answer_path.write_bytes(answer_bytes)
        packets_path.write_bytes(packets_bytes)
        exit_code = subprocess.run([executable, "verify", "--answer", answer_path, "--packets", packets_path], capture_output=True, check=False).returncode
    verifiers = ["oncopool verify"] if exit_code == 0 else []
    try:
        verify_answer(answer_bytes, packets_bytes)
    except DOCUMENT_ERRORS:
        return verifiers
    return [*verifiers, "verify_answer.py"]


def count_rejections(executable: str, paths: tuple[Path, Path]) -> Counter[str]:
    """Count the alterations of a pair of documents by kind. Exit unless both verifiers accept the original and nothing else."""
    original = [path.read_bytes() for path in paths]
    for documents in (original, [b" " + document.replace(b',"warnings":', b',\n\t"warnings" : ') + b"\r\n" for document in original]):
        if len(list_accepting_verifiers(executable, *documents)) != 2:
            sys.exit(f"{paths[0]}: a verifier rejected the unaltered documents, or those with further whitespace")
    rejection_counts: Counter[str] = Counter()
    for kind, answer_bytes, packets_bytes in generate_tampered_pairs(*original):
        if verifiers := list_accepting_verifiers(executable, answer_bytes, packets_bytes):
            sys.exit(f"{paths[0]}: {' and '.join(verifiers)} accepted one of the altered {kind}: {answer_bytes.decode()}")
        rejection_counts[kind] += 1
    return rejection_counts


def select_varied_pairs(pairs: list[tuple[Path, Path]]) -> Iterator[tuple[Path, Path]]:
    """Yield, for each method version and each member of a document or its first packet, the smallest pair that has figures and that member."""
    covered: set[tuple[int, str]] = set()
    for answer_path, packets_path in sorted(pairs, key=lambda pair: pair[1].stat().st_size):
        answer = json.loads(answer_path.read_bytes())
        if answer["ranking"] or answer.get("unranked"):
            document = json.loads(packets_path.read_bytes())
            if members := {(document["method_version"], name) for name in document | document["packets"][0]} - covered:
                covered |= members
                yield answer_path, packets_path


def count_agreements(executable: str, paths: tuple[Path, Path]) -> Counter[str]:
    """Count the valid and the invalid alterations of a packets document, each with the answer that follows from it. Exit if the verifiers disagree."""
    original_answer, original = (json.loads(path.read_bytes()) for path in paths)
    counts: Counter[str] = Counter()
    for document in generate_alterations(original, increments=(-1, 1, 1000)):
        answer = original_answer
        with suppress(*DOCUMENT_ERRORS):  # The builders do not validate, so some invalid documents give no answer.
            document["packets"] = [packet | {"std_error": compute_std_errors(packet)} for packet in document["packets"]]
            answer = ANSWER_BUILDERS[document["method_version"]](document)
        packets_bytes = render_json(document).encode()
        answer_bytes = render_json(answer | {"packets_sha256": hashlib.sha256(packets_bytes).hexdigest()}).encode()
        verifiers = list_accepting_verifiers(executable, answer_bytes, packets_bytes)
        if len(verifiers) == 1:
            sys.exit(f"{paths[1]}: only {verifiers[0]} accepted the alteration {packets_bytes.decode()}")
        counts["valid" if verifiers else "invalid"] += 1
    return counts


def main() -> int:
    executable, directory = sys.argv[1:]
    pairs = list_pairs(Path(directory))
    with ProcessPoolExecutor() as executor:
        agreement_counts = sum(executor.map(partial(count_agreements, executable), select_varied_pairs(pairs)), Counter[str]())
        print(f"altered packets with their own answers, on which the verifiers agree: {dict(agreement_counts)}")
        rejection_counts = sum(executor.map(partial(count_rejections, executable), pairs[::SAMPLING_INTERVAL]), Counter[str]())
    print(f"altered documents, all rejected: {dict(rejection_counts)}")
    if len(agreement_counts) != 2:
        print("expected both valid and invalid alterations of the packets", file=sys.stderr)
        return 1
    if len(rejection_counts) != 3 * len(ANSWER_BUILDERS):
        print("expected altered answers, altered packets and repeated sites of every method version", file=sys.stderr)
        return 1
    return 0


if __name__ == "__main__":
    sys.exit(main())
