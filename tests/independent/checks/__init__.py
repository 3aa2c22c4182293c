"""Holds a record against the promises. It talks to no server."""
