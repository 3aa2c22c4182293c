"""The system's programs."""

import subprocess
from pathlib import Path


def shell(*words: object) -> None:
    subprocess.run([*map(str, words)], check=True, stdout=subprocess.DEVNULL)


def compiled(name: str, folder: Path, *options: str) -> Path:
    source = Path(__file__).with_name(f"{name}.c")
    shell("gcc", "-O2", "-Wall", "-pthread", *options, "-o", folder / name, source)
    return folder / name
