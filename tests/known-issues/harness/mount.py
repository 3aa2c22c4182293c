"""A FUSE mount that answers for its size, and hangs in the middle of every other call."""

import ctypes
import os
import struct
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from select import select

import pytest

CLONE_NEWNS = 0x20000
RECURSIVELY_PRIVATE = 0x44000
STATFS, INIT = 17, 26
ANSWERS = {INIT: struct.pack("=II", 7, 22).ljust(24, b"\0"), STATFS: bytes(80)}


@contextmanager
def hanging_mount(folder: Path, start: Callable[[], object]) -> Iterator[threading.Event]:
    """Only the processes that `start` starts see it. The event says that a call hangs in it."""
    libc, hangs, is_over = ctypes.CDLL(None), threading.Event(), threading.Event()

    def serve(device: int) -> None:
        while not is_over.is_set():
            if select([device], [], [], 0.1)[0]:
                call, number = struct.unpack_from("=4xIQ", os.read(device, 1 << 20))
                if answer := ANSWERS.get(call):
                    os.write(device, struct.pack("=IiQ", 16 + len(answer), 0, number) + answer)
                else:
                    hangs.set()

    def mount_and_start(device: int) -> None:
        options = f"fd={device},rootmode=40000,user_id=0,group_id=0".encode()
        if (
            libc.unshare(CLONE_NEWNS)
            or libc.mount(None, b"/", None, RECURSIVELY_PRIVATE, None)
            or libc.mount(b"none", bytes(folder), b"fuse", 0, options)
        ):
            pytest.skip("this user may not mount")
        start()

    if not os.access("/dev/fuse", os.R_OK | os.W_OK):
        pytest.skip("this user may not use FUSE")
    # The namespace is that of one thread, which ends here.
    with open("/dev/fuse", "r+b", buffering=0) as device, ThreadPoolExecutor(1) as thread:
        thread.submit(mount_and_start, device.fileno()).result()
        thread.submit(serve, device.fileno())
        try:
            yield hangs
        finally:
            is_over.set()
