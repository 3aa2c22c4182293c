"""The whole check on one machine, which stands in for many."""
