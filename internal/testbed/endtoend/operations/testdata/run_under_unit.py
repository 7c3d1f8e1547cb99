"""Executes a command under the SystemCallFilter of a systemd unit. Any other system call kills the process.

Usage: run_under_unit.py UNIT_FILE COMMAND...
"""

import ctypes
import os
import pathlib
import subprocess
import sys

ACTION_KILL_PROCESS = 0x80000000
ACTION_ALLOW = 0x7FFF0000


def expand_name(name: str) -> set[str]:
    """Returns the system calls of name, which is one call or a group such as @system-service."""
    if not name.startswith("@"):
        return {name}
    listing = subprocess.check_output(["systemd-analyze", "syscall-filter", "--no-pager", name], text=True)
    members = [line.strip() for line in listing.splitlines()[1:]]
    return {call for member in members if member and not member.startswith("#") for call in expand_name(member)}


def read_allowed_calls(unit_file: str) -> set[str]:
    allowed_calls = expand_name("@default")
    for line in pathlib.Path(unit_file).read_text().splitlines():
        key, _, value = line.partition("=")
        if key == "SystemCallFilter":
            calls = {call for name in value.removeprefix("~").split() for call in expand_name(name)}
            allowed_calls = allowed_calls - calls if value.startswith("~") else allowed_calls | calls
    return allowed_calls


def load_filter(allowed_calls: set[str]) -> None:
    seccomp = ctypes.CDLL("libseccomp.so.2")
    seccomp.seccomp_init.restype = ctypes.c_void_p
    context = ctypes.c_void_p(seccomp.seccomp_init(ctypes.c_uint32(ACTION_KILL_PROCESS)))
    for call in allowed_calls:
        number = seccomp.seccomp_syscall_resolve_name(call.encode())
        if number >= 0:  # Other architectures' calls have negative numbers.
            seccomp.seccomp_rule_add(context, ctypes.c_uint32(ACTION_ALLOW), number, 0)
    if (result := seccomp.seccomp_load(context)) != 0:
        sys.exit(f"seccomp_load returned {result}")


load_filter(read_allowed_calls(sys.argv[1]))
os.execv(sys.argv[2], sys.argv[2:])
