"""Blocks the main thread uninterruptibly until the FIFO argv[1] has a writer. Another thread then prints every millisecond."""

import ctypes
import os
import sys
import threading
import time
from pathlib import Path


def print_continuously() -> None:
    stat_file = Path(f"/proc/self/task/{os.getpid()}/stat")
    while not (is_spawning.is_set() and stat_file.read_text().rpartition(") ")[2].startswith("D")):
        time.sleep(0.001)
    while True:
        os.write(1, b".")
        time.sleep(0.001)


is_spawning = threading.Event()
threading.Thread(target=print_continuously).start()
# posix_spawn suspends its caller until the child has opened the FIFO. Unlike os.posix_spawn, ctypes releases the interpreter's lock.
libc = ctypes.CDLL(None)
file_actions = ctypes.create_string_buffer(1024)
libc.posix_spawn_file_actions_init(file_actions)
libc.posix_spawn_file_actions_addopen(file_actions, 0, os.fsencode(sys.argv[1]), os.O_RDONLY, 0)
is_spawning.set()
libc.posix_spawnp(None, b"true", file_actions, None, (ctypes.c_char_p * 2)(b"true", None), None)
