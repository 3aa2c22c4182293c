"""A real S3 server (minio) on loopback, behind a relay that can delay or refuse calls."""

import http.client
import http.server
import shutil
import threading
import time

from labs.common import need
from labs.rescue_net import DIRECT, ENV, HOST, within

USER, SECRET = "tally-test", "tally-test-secret"


class Bucket:
    def __init__(self, net):
        program = need(shutil.which("minio"), "minio is not on PATH")
        self.port = port = net.ports(2)
        (net.root / "minio/tally").mkdir(parents=True)
        env = {
            **ENV,
            "MINIO_ROOT_USER": USER,
            "MINIO_ROOT_PASSWORD": SECRET,
            "MINIO_UPDATE": "off",
            "MINIO_BROWSER": "off",
            "HOME": str(net.root),
        }
        self.server = net.spawn(
            program,
            "server",
            "--quiet",
            "--address",
            f"{HOST}:{port}",
            net.root / "minio",
            log="minio",
            env=env,
        )
        need(within(60, self.is_up), "minio did not start")
        self.direct, self.keys = f"http://{HOST}:{port}", net.root / "store.toml"
        self.keys.write_text(f'access_key_id = "{USER}"\nsecret_access_key = "{SECRET}"\n')

    def is_up(self):
        try:
            return (
                DIRECT.open(f"http://{HOST}:{self.port}/minio/health/cluster", timeout=2).status
                == 200
            )
        except OSError:
            return False

    def words(self, endpoint=None):
        """For `set-store`."""
        return ["s3://tally/net", "--endpoint", endpoint or self.direct, "--keys", self.keys]


class Relay:
    """Each call waits `delay` seconds. While it `is_full`, each write gets the answer of a full
    minio."""

    def __init__(self, bucket):
        self.delay, self.is_full, relay = 0, False, self

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

            def forward(self):
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                time.sleep(relay.delay)
                if relay.is_full and self.command == "PUT":
                    full = b"<Error><Code>XMinioStorageFull</Code></Error>"
                    self.send_response_only(507)
                    self.send_header("Content-Length", len(full))
                    self.end_headers()
                    return self.wfile.write(full)
                link = http.client.HTTPConnection(HOST, bucket.port, timeout=30)
                link.request(self.command, self.path, body or None, dict(self.headers))
                answer = link.getresponse()
                data = answer.read()
                link.close()
                self.send_response_only(answer.status)
                for name, value in answer.getheaders():
                    if name.lower() not in ("content-length", "transfer-encoding", "connection"):
                        self.send_header(name, value)
                self.send_header(
                    "Content-Length",
                    answer.getheader("Content-Length", "0")
                    if self.command == "HEAD"
                    else len(data),
                )
                self.end_headers()
                self.wfile.write(data)

            do_GET = do_PUT = do_HEAD = do_DELETE = do_POST = forward

            def log_message(self, *_):
                pass

        class Server(http.server.ThreadingHTTPServer):
            request_queue_size = 256

            def handle_error(self, *_):
                pass

        server = Server((HOST, 0), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.endpoint = f"http://{HOST}:{server.server_port}"
