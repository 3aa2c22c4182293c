"""A payment is lost with its block, and the payer spends the money again. The shop then checks
the old receipt, online and with the operator's newest client.json. It uses the Python binding,
and with `--control` the command."""

from tally_wallet import WalletError, verify_receipt

from labs.caveat_net import NEW, main, run
from labs.common import CONTROL, say


def case(net):
    net.up()
    ann, shop = net.wallet("ann", 700), net.wallet("shop")
    net.snapshot()
    ann("pay", shop.address, 700, "--key", "first")
    receipt = net.file(ann("receipt", "first").out)
    net.lose_blocks()
    net.op("credential publish")
    ann.twin("phone")("pay", net.bank.address, 700)
    if CONTROL:
        is_valid = not run(
            NEW, "receipt", "verify", receipt, "--network", net.client, check=False
        ).rc
    else:
        try:
            is_valid = (
                verify_receipt(net.client.read_text(), receipt.read_text(), shop.address).amount
                == 700
            )
        except WalletError as refusal:
            say(refusal)
            is_valid = False
    return (
        is_valid,
        f"the receipt was {'taken' if is_valid else 'refused'}, and the shop has "
        f"{shop.worth()} of 700",
    )


main(case)
