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

from answer_verifier.document import JsonObject
from answer_verifier.methods import METHODS, Method
from verify_answer import DOCUMENT_ERRORS, list_pairs, verify_answer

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


def list_strata(document: JsonObject) -> list[JsonObject]:
    """Return the objects of a packets document that have the member packets."""
    return [document, *document.get("strata", [])]


def render_without_suffix(method: Method, value: JsonObject) -> bytes:
    return method.render_json(value).replace(COPY_SUFFIX, "").encode()


def repeat_first_included_site(packets_bytes: bytes) -> tuple[bytes, bytes]:
    """Return documents in which one site counts twice, with the answer recomputed from both copies of its packet."""
    document = json.loads(packets_bytes)
    method = METHODS[document["method_version"]]
    index = [site["site"] for site in document["sites"]].index(document["packets"][0]["site"])
    # The builders refuse a repeated name, so the copy has COPY_SUFFIX until it is rendered.
    renamed = {"site": document["sites"][index]["site"] + COPY_SUFFIX}
    document["sites"].insert(index + 1, document["sites"][index] | renamed)
    document["packets"].insert(1, document["packets"][0] | renamed)
    altered_bytes = render_without_suffix(method, document)
    answer = method.build_answer(document) | {"packets_sha256": hashlib.sha256(altered_bytes).hexdigest()}
    return render_without_suffix(method, answer), altered_bytes


def generate_tampered_pairs(answer_bytes: bytes, packets_bytes: bytes) -> Iterator[tuple[str, bytes, bytes]]:
    """Yield the kind of each alteration, with its answer and packets documents."""
    answer, document = json.loads(answer_bytes), json.loads(packets_bytes)
    render_json = METHODS[document["method_version"]].render_json
    for altered in generate_alterations(answer):
        yield f"version {document['method_version']} answers", render_json(altered).encode(), packets_bytes
    if document["packets"]:
        yield f"version {document['method_version']} repeated sites", *repeat_first_included_site(packets_bytes)
    if answer["ranking"]:
        for packet in (packet for stratum in list_strata(document) for packet in stratum["packets"]):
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


def list_member_names(document: JsonObject) -> list[str]:
    """Return the names of the members of document and of its first packet, with life_table if that has one."""
    packet = document["packets"][0] if document["packets"] else {}
    return [*document, *packet, *(["life_table"] if any(detail[4:] for detail in packet.get("details", [])) else [])]


def select_varied_pairs(pairs: list[tuple[Path, Path]]) -> Iterator[tuple[Path, Path]]:
    """Yield, for each method version and each member of a document or its first packet, the smallest pair that has figures and that member."""
    covered: set[tuple[int, str]] = set()
    for answer_path, packets_path in sorted(pairs, key=lambda pair: pair[1].stat().st_size):
        answer = json.loads(answer_path.read_bytes())
        if answer["ranking"] or answer.get("unranked"):
            document = json.loads(packets_path.read_bytes())
            if members := {(document["method_version"], name) for name in list_member_names(document)} - covered:
                covered |= members
                yield answer_path, packets_path


def update_std_errors(method: Method, stratum: JsonObject) -> JsonObject:
    """Return a copy of a packets document, or of one of its strata, with valid std_error values."""
    members = {"packets": [packet | {"std_error": method.compute_std_errors(packet)} for packet in stratum["packets"]]}
    if "strata" in stratum:
        members["strata"] = [update_std_errors(method, further) for further in stratum["strata"]]
    return stratum | members


def count_agreements(executable: str, paths: tuple[Path, Path]) -> Counter[str]:
    """Count the valid and the invalid alterations of a packets document, each with the answer that follows from it. Exit if the verifiers disagree."""
    original_answer, original = (json.loads(path.read_bytes()) for path in paths)
    method = METHODS[original["method_version"]]
    counts: Counter[str] = Counter()
    for document in generate_alterations(original, increments=(-1, 1, 1000)):
        answer = original_answer
        with suppress(*DOCUMENT_ERRORS):  # The builders do not validate, so some invalid documents give no answer.
            document = update_std_errors(method, document)
            answer = METHODS[document["method_version"]].build_answer(document)
        packets_bytes = method.render_json(document).encode()
        digest = hashlib.sha256(packets_bytes).hexdigest()
        answer_bytes = method.render_json(answer | {"packets_sha256": digest}).encode()
        verifiers = list_accepting_verifiers(executable, answer_bytes, packets_bytes)
        if len(verifiers) == 1:
            sys.exit(f"{paths[1]}: only {verifiers[0]} accepted the alteration {packets_bytes.decode()}")
        counts["valid" if verifiers else "invalid"] += 1
    return counts


def sample_pairs(pairs: list[tuple[Path, Path]]) -> list[tuple[Path, Path]]:
    """Return a regular sample of pairs, which has a suggestion of each method version."""
    sample = pairs[::SAMPLING_INTERVAL]
    covered = set()
    for pair in [*sample, *sorted(pairs, key=lambda pair: pair[1].stat().st_size)]:
        answer = json.loads(pair[0].read_bytes())
        if answer["ranking"] and answer["method"]["version"] not in covered:
            covered.add(answer["method"]["version"])
            if pair not in sample:
                sample.append(pair)
    return sample


def main() -> int:
    executable, directory = sys.argv[1:]
    pairs = list_pairs(Path(directory))
    with ProcessPoolExecutor() as executor:
        agreement_counts = sum(executor.map(partial(count_agreements, executable), select_varied_pairs(pairs)), Counter[str]())
        print(f"altered packets with their own answers, on which the verifiers agree: {dict(agreement_counts)}")
        rejection_counts = sum(executor.map(partial(count_rejections, executable), sample_pairs(pairs)), Counter[str]())
    print(f"altered documents, all rejected: {dict(rejection_counts)}")
    if len(agreement_counts) != 2:
        print("expected both valid and invalid alterations of the packets", file=sys.stderr)
        return 1
    if len(rejection_counts) != 3 * len(METHODS):
        print("expected altered answers, altered packets and repeated sites of every method version", file=sys.stderr)
        return 1
    return 0


if __name__ == "__main__":
    sys.exit(main())
