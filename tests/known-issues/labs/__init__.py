"""The networks, links, stores and loads on which the scripts run."""
