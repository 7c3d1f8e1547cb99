"""A template is a stopped cluster that has imported marked cohorts and answered no query."""

import json
import os
import shutil
import subprocess
import time
from pathlib import Path

from events import JsonObject
from programs import run_promisecheck

MANIFEST_FILE_NAME = "manifest.json"
# `oncopool load record` takes its requesters from the start of the list, and clinicians.py from its end.
REQUESTER_COUNT = 20_000


def prepare_template(binary: Path, directory: Path, site_count: int, region_count: int, max_case_count: int) -> None:
    """Create the template in directory, or complete one whose imports were interrupted."""
    cases, cluster = directory / "cases", directory / "cluster"
    if not cluster.exists():
        subprocess.run([binary, "synth", "--out", cases, f"--sites={site_count}", f"--regions={region_count}", f"--max-cases={max_case_count}"], check=True)
        if not run_promisecheck("mark", *cases.glob("*/*.csv")):
            raise RuntimeError(f"promisecheck could not mark the case files in {cases}")
    flags = [f"--requesters={REQUESTER_COUNT}", "--max-region-rtt=80ms", "--ready-timeout=5m", "--unpinned"]
    (cluster / "cluster.json").unlink(missing_ok=True)
    with subprocess.Popen([binary, "cluster", "up", "--dir", cluster, "--cases", cases, *flags]) as process:
        while not (cluster / "cluster.json").exists():
            if process.poll() is not None:
                raise RuntimeError(f"cluster up exited with {process.returncode}")
            time.sleep(0.2)
        manifest = (cluster / "cluster.json").read_text()
        process.terminate()
    (directory / MANIFEST_FILE_NAME).write_text(manifest.replace(str(cluster), "$CLUSTER"))


def copy_file(source: str, destination: str) -> None:
    """Link the large files that no node modifies in place, if both paths are on one file system."""
    is_immutable = source.endswith((".evidence", ".sst")) or Path(source).parent.name == "catalogs"
    if is_immutable and os.stat(source).st_dev == os.stat(os.path.dirname(destination)).st_dev:
        os.link(source, destination)
    elif Path(source).is_file():  # A running site also has a socket.
        shutil.copy2(source, destination)


def copy_directory(source: Path, destination: Path) -> None:
    shutil.copytree(source, destination, copy_function=copy_file)


def copy_template(directory: Path, cluster_directory: Path) -> JsonObject:
    """Return the manifest of the copy."""
    manifest: JsonObject = json.loads((directory / MANIFEST_FILE_NAME).read_text().replace("$CLUSTER", str(cluster_directory)))
    copy_directory(directory / "cluster", cluster_directory)
    return manifest
