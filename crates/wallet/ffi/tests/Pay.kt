// Pays with the Kotlin bindings, on the live network that `../check` starts.

import java.io.File
import tally.wallet.Payment
import tally.wallet.Wallet
import tally.wallet.WalletException
import tally.wallet.newPhrase
import tally.wallet.verifyReceipt

fun main(args: Array<String>) {
    val network = File(System.getenv("TALLY_NETWORK"), "client.json").readText()
    val shop = Wallet.create("${args[0]}/kotlin-shop", network, newPhrase())
    val payer = Wallet.load(System.getenv("TALLY_WALLET"))

    val payment = Payment(key = "kotlin", to = shop.address(), amount = 250uL, memo = "café")
    check(payer.pay(payment).copy(repeat = true) == payer.pay(payment))
    check(shop.claim().amount == 250uL)
    check(verifyReceipt(network, payer.receipt("kotlin")).memo == "café")
    val overdraft = runCatching { shop.pay(Payment("k", payer.address(), 251uL)) }
    check(overdraft.exceptionOrNull() is WalletException.Failed)

    payer.release()
    shop.release()
    println("Kotlin paid 250.")
}
