//! A browser has no sockets, so the program that embeds the client gives it stand-ins.

use std::{io, net::SocketAddr, sync::OnceLock};

use futures::future::BoxFuture;

use super::{Datagrams, Sockets, Stream};

static GIVEN: OnceLock<Box<dyn Sockets>> = OnceLock::new();

pub struct System;

impl System {
    /// Call it once, before any client is made.
    pub fn install(sockets: impl Sockets) {
        _ = GIVEN.set(Box::new(sockets));
    }

    fn given() -> &'static dyn Sockets {
        &**GIVEN.get().expect("sockets are installed first")
    }
}

impl Sockets for System {
    fn connect(&self, address: &str) -> BoxFuture<'static, io::Result<Box<dyn Stream>>> {
        Self::given().connect(address)
    }

    fn datagrams(&self, address: &str) -> BoxFuture<'static, io::Result<Box<dyn Datagrams>>> {
        Self::given().datagrams(address)
    }
}

// The browser looks up names by itself, and shows no address.

pub(crate) async fn resolve(_: &str) -> io::Result<()> {
    Ok(())
}

pub(crate) fn known(_: &str) -> Vec<SocketAddr> {
    Vec::new()
}

pub(crate) fn remember(_: &str, _: &[SocketAddr]) {}
