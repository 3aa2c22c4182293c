//! Keeps callers from taking the open files that the wallet needs for its own writes.

use std::{io, sync::Arc};

use axum::{
    extract::connect_info::Connected,
    serve::{IncomingStream, Listener},
};
use tokio::{
    net::{TcpListener, TcpStream},
    sync::{OwnedSemaphorePermit, Semaphore},
};

/// Further connections wait in the kernel's queue until one closes.
pub struct Bounded {
    listener: TcpListener,
    places: Arc<Semaphore>,
}

/// It stands in for the caller's address, which the server keeps as long as the connection.
#[derive(Debug, Clone, Default)]
pub struct Place {
    _taken: Option<Arc<OwnedSemaphorePermit>>,
}

impl Bounded {
    pub fn new(listener: TcpListener, files_a_caller: usize) -> Self {
        let places = Arc::new(Semaphore::new(
            tally_node::room_for_strangers() / files_a_caller,
        ));
        Self { listener, places }
    }
}

impl Listener for Bounded {
    type Io = TcpStream;
    type Addr = Place;

    async fn accept(&mut self) -> (TcpStream, Place) {
        let _taken = self.places.clone().acquire_owned().await.ok().map(Arc::new);
        let (stream, _) = Listener::accept(&mut self.listener).await;
        (stream, Place { _taken })
    }

    fn local_addr(&self) -> io::Result<Place> {
        Ok(Place::default())
    }
}

impl Connected<IncomingStream<'_, Bounded>> for Place {
    fn connect_info(stream: IncomingStream<'_, Bounded>) -> Self {
        stream.remote_addr().clone()
    }
}
