"""`watch` gives a capture's id as `note`. After a loss of blocks, nothing under that id is
called lost.

With --control the guest makes a plain payment in place of the capture."""

from labs.common import CONTROL
from labs.wallet_net import Net, main


def case():
    with Net() as net:
        guest, hotel = net.wallet("guest", 1000), net.wallet("hotel", 10)
        hold = guest("hold", hotel.address, 50, "--expires-in=7days", "--memo=Booking 12")["hold"]
        net.save_backup()
        if CONTROL:
            guest("pay", hotel.address, 37, "--memo=Booking 12")
        else:
            hotel("capture", hold, 37, "--key=bill")
        hotel("watch", "--once")
        booked = hotel.lines[-1]
        assert booked["amount"] == 37
        net.resume_from_backup()
        lost = [it for it in hotel("history") if it["status"] == "lost"]
        assert lost, "the wallet noticed no loss"
        status, found = hotel.serve().call(f"/v1/payments?note={booked['note']}")
        return any(it["note"] == booked["note"] for it in lost) and found["status"] == "lost", (
            f"the history's lost entries are "
            f"{[(it['kind'], it['amount'], it['note'], it['memo']) for it in lost]}; "
            f"GET /v1/payments?note= gives {status} {found.get('code', found['status'])}"
        )


main(case)
