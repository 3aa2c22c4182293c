//! One UDP socket. It seals requests and opens replies.

use std::{
    convert::Infallible,
    future::poll_fn,
    io,
    sync::Arc,
    task::{Context, Poll, ready},
};

use tally_api::datagram::{MAX_PACKET_BYTES, Packet};
use tokio::io::ReadBuf;

use super::Driver;
use crate::{
    Dialer, Sealed,
    machine::{Failure, Output, Socket},
    sockets::Datagrams,
};

pub(super) async fn run(driver: Arc<Driver>, socket: Socket) {
    let dialer = driver.dialer(socket.server);
    let Err(error) = async {
        let mut flow = Flow {
            udp: dialer.sockets.datagrams(&dialer.address).await?,
            driver: &driver,
            dialer: &dialer,
            socket,
            request: None,
        };
        driver.input(|machine, now| machine.handle_bound(now, socket));
        poll_fn(|context| flow.poll(context)).await
    }
    .await;
    let failure = Failure::Broken(error.to_string());
    driver.input(|machine, now| machine.handle_failure(now, socket, failure));
}

struct Flow<'a> {
    driver: &'a Arc<Driver>,
    dialer: &'a Dialer,
    socket: Socket,
    udp: Box<dyn Datagrams>,
    request: Option<Sealed>,
}

impl Flow<'_> {
    fn poll(&mut self, context: &mut Context) -> Poll<io::Result<Infallible>> {
        let mut space = [0; MAX_PACKET_BYTES];
        loop {
            while let Poll::Ready(order) = self.driver.poll_order(self.socket, context) {
                self.send(order)?;
            }
            let mut packet = ReadBuf::new(&mut space);
            ready!(self.udp.poll_recv(context, &mut packet))?;
            if let Some(packet) = Packet::decode(packet.filled()) {
                self.receive(&packet);
            }
        }
    }

    fn send(&mut self, order: Output) -> io::Result<()> {
        match order {
            Output::Probe { number, copy, .. } => self.udp.send(&Packet::probe(number, copy)),
            Output::Request {
                body,
                number,
                copy,
                packets,
                ..
            } => {
                let request = match self.request.take().filter(|it| it.number == number) {
                    Some(request) => request,
                    None => {
                        let server = self.socket.server;
                        let parts = (self.driver)
                            .store(|it, _| Some((it.key(server)?, it.for_datagram(body))));
                        let (key, call) = parts.flatten().ok_or(io::ErrorKind::NotFound)?;
                        Sealed::new(&key, call, number, packets).map_err(io::Error::other)?
                    }
                };
                self.dialer.traffic.count_calls(1);
                (self.request.insert(request).packets(copy)).try_for_each(|it| self.udp.send(&it))
            }
            _ => Ok(()),
        }
    }

    fn receive(&mut self, packet: &Packet) {
        let (socket, hear_of) = (self.socket, |it| self.dialer.trust.hear_of(it));
        let mut opened = self
            .request
            .as_mut()
            .and_then(|it| it.receive(packet, hear_of));
        if let Some(directory) = opened.as_mut().and_then(|it| it.directory.take()) {
            self.driver
                .store(|it, machine| it.learn_directory(machine, directory));
        }
        self.driver.input(|machine, now| {
            machine.handle_packet(now, socket, packet);
            if let Some(opened) = opened {
                machine.handle_reply(now, socket, packet.call, opened.bytes, opened.reply);
            }
        });
    }
}
