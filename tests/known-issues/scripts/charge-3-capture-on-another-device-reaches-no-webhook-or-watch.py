"""A capture on one device is not posted or printed by the account's devices that watch.

With --control the server makes the capture itself, and `watch` is left out.
"""

import http.server
import threading
import time

from labs.common import CONTROL
from labs.wallet_net import HOST, Net, main, within

WAIT_S = 75  # Longer than a subscription's wait, and than a watcher's look at two gateways.
posts = []


class Hook(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        posts.append(self.rfile.read(int(self.headers["content-length"])).decode())
        self.send_response(200)
        self.send_header("content-length", "0")
        self.end_headers()

    def log_message(self, *_):
        pass


def case():
    hook = http.server.ThreadingHTTPServer((HOST, 0), Hook)
    threading.Thread(target=hook.serve_forever, daemon=True).start()
    with Net() as net:
        guest, hotel = net.wallet("guest", 1000), net.wallet("hotel", 10)
        to, desk, watcher = hotel.address, hotel.twin("desk"), hotel.twin("watcher")
        server = hotel.serve(f"--webhook=http://{HOST}:{hook.server_port}/")
        watcher.spawn("watch")
        assert within(30, lambda: posts and '"cursor"' in watcher.log.read_text()), (
            "the first payment was not told"
        )
        hold = guest("hold", to, 50, "--expires-in=7days")["hold"]
        time.sleep(3)
        if CONTROL:
            server("/v1/captures", {"hold": hold, "amount": 37, "key": "bill"})
        else:
            desk("capture", hold, 37, "--key=bill")

        def told():
            return {
                "webhook": any(hold in it for it in posts),
                "/v1/incoming": hold in str(server("/v1/incoming")),
                "watch": CONTROL or hold in watcher.log.read_text(),
            }

        began = time.monotonic()
        within(WAIT_S, lambda: all(told().values()), step=0.5)
        seen, waited = told(), time.monotonic() - began
        health = server.call("/health")[0]
        return (
            all(seen.values()),
            f"{waited:.0f} s after a capture of 37 committed, it was told by {seen}; /health "
            f"{health}",
        )


main(case)
