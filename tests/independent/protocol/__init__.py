"""docs/protocol.md in Python, written without sight of the Rust source."""
