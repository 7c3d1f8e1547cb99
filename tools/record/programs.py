"""Run the repository's two other checkers."""

import subprocess
import sys
from pathlib import Path

TOOLS_DIRECTORY = Path(__file__).resolve().parent.parent


def run_promisecheck(*arguments: str | Path) -> bool:
    """Return whether the command succeeded. Paths in arguments must be absolute."""
    sys.stdout.flush()
    result = subprocess.run(["go", "run", "./promisecheck", *arguments], cwd=TOOLS_DIRECTORY, stderr=subprocess.PIPE, text=True)
    if result.returncode:  # After a success it has only the log of the store's database.
        print(result.stderr, end="")
    return result.returncode == 0


def run_verifier(directory: Path) -> bool:
    """Return whether verify_answer.py reproduces every answer in directory."""
    sys.stdout.flush()
    return subprocess.run([sys.executable, "-B", TOOLS_DIRECTORY / "verify_answer.py", directory]).returncode == 0
