"""A replica's own file system, in a sparse image."""

import fcntl
import os
import random
import struct
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from one_machine.tools import shell

IMAGE_BYTES = 32 << 30
SHUTDOWN, WITHOUT_A_FLUSH = 0x8004587D, 2
LOOP_DEVICES = 7


class Disk:
    def __init__(self, folder: Path) -> None:
        self.folder, self._image = folder, folder.with_suffix(".ext4")
        folder.mkdir()
        shell("truncate", f"--size={IMAGE_BYTES}", self._image)
        shell("mkfs.ext4", "-q", "-m0", self._image)
        self.mount()

    def mount(self) -> None:
        shell("mount", "-o", "loop,discard,noinit_itable", self._image, self.folder)

    def unmount(self) -> None:
        """An `ip -n` holds a copy of each mount while it runs, and a new mount would share that."""
        shell("umount", self.folder)
        while subprocess.check_output(["losetup", "--associated", self._image]):
            time.sleep(0.05)

    def _must_be_ours(self) -> None:
        """Stopping or filling whatever lies under a lost mount would hit the real machine."""
        if not self.folder.is_mount() or os.major(self.folder.stat().st_dev) != LOOP_DEVICES:
            raise RuntimeError(f"{self._image} is not mounted")

    def lose_power(self) -> None:
        """Drops all that was not synced. The disk must then be unmounted."""
        self._must_be_ours()
        folder = os.open(self.folder, os.O_RDONLY)
        fcntl.ioctl(folder, SHUTDOWN, struct.pack("I", WITHOUT_A_FLUSH))
        os.close(folder)

    def be_slow(self, seconds: float, rng: random.Random) -> None:
        self._must_be_ours()
        until = time.monotonic() + seconds
        while time.monotonic() < until:
            shell("fsfreeze", "--freeze", self.folder)
            try:
                time.sleep(rng.uniform(0.2, 1.5))
            finally:
                shell("fsfreeze", "--unfreeze", self.folder)
            time.sleep(0.1)

    @contextmanager
    def full(self) -> Iterator[None]:
        self._must_be_ours()
        filler = self.folder / "filler"
        with filler.open("wb") as file, suppress(OSError):
            os.posix_fallocate(file.fileno(), 0, IMAGE_BYTES)
        yield
        filler.unlink()
