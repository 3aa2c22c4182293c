"""The program's own wallets, used as the manual says, and held to their answers."""
