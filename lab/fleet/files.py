"""Moves files between the machines, over plain HTTP. Use it only on a private network."""

import shutil
import time
import urllib.request
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

PORT = 7390


class Server(ThreadingHTTPServer):
    request_queue_size = 1024


class Quiet(SimpleHTTPRequestHandler):
    def log_message(self, format: str, *args: object) -> None:
        pass


def serve(host: str, folder: Path) -> None:
    Server((listen_address(host), PORT), partial(Quiet, directory=str(folder))).serve_forever()


def listen_address(host: str) -> str:
    return host if host.startswith("127.") else "0.0.0.0"


def publish(path: Path, text: str) -> None:
    """No reader sees a part of the text."""
    draft = path.with_suffix(".draft")
    draft.write_text(text)
    draft.rename(path)


def fetch(host: str, name: str, to: Path, patience_s: float = 900) -> Path:
    """Waits for the file to exist."""
    deadline = time.monotonic() + patience_s
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    while True:
        try:
            with (
                direct.open(f"http://{host}:{PORT}/{name}", timeout=10) as source,
                to.open("wb") as copy,
            ):
                shutil.copyfileobj(source, copy, 1 << 20)
                if copy.tell() != int(source.headers["Content-Length"]):
                    raise ConnectionError("it was cut short")
            return to
        except OSError as error:
            if time.monotonic() > deadline:
                raise SystemExit(f"cannot fetch {name} from {host}: {error}") from error
            time.sleep(0.3)
