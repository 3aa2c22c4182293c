//! The client and the serving shell, over real sockets and TLS, against scripted servers.

mod failover;
mod servers;
