"""Uses a network through its API, and records all that it sends and gets back."""
