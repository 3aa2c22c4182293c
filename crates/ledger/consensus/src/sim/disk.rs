//! A disk that takes its time, and loses what a crash finds unsynced.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::sync::mpsc;

use super::runtime::{chance, draw, sleep_ms};
use super::world::{Process, World};
use crate::log::{Disk, OnDurable, Recovered, Write};
use crate::{Location, Position};

/// Everything durable on one replica. A backup is a clone.
#[derive(Clone, Default)]
pub struct Image {
    pub log: Recovered,
    pub checkpoint: Option<Position>,
}

pub struct SimDisk {
    world: Arc<World>,
    queue: mpsc::UnboundedSender<(Write, OnDurable)>,
}

impl SimDisk {
    pub fn new(process: Process) -> Self {
        let (queue, mut queued) = mpsc::unbounded_channel::<(Write, OnDurable)>();
        let world = process.world.clone();
        tokio::spawn(async move {
            let mut group = Vec::new();
            while queued.recv_many(&mut group, 64).await > 0 {
                sync(&process.world).await;
                for (write, on_durable) in group.drain(..) {
                    on_durable(store(&process, write).await);
                }
            }
        });
        Self { world, queue }
    }
}

async fn sync(world: &World) {
    let conditions = *world.conditions.lock();
    sleep_ms(if chance(conditions.disk_stalls) {
        draw(50..800)
    } else {
        draw(1..5) + conditions.slow_disks_ms
    })
    .await;
}

async fn store(process: &Process, write: Write) -> io::Result<Vec<Option<Location>>> {
    // Now and then a crash can fall inside a group, or inside an append.
    let step = async || {
        if chance(0.1) {
            sleep_ms(1).await;
        }
    };
    let mut locations = Vec::new();
    step().await;
    match write {
        Write::Vote(vote) => process.write(|image| image.log.vote = Some(vote))?,
        Write::Roster(roster) => process.write(|image| image.log.roster = Some(roster))?,
        Write::Truncate(from) => {
            process.write(|image| image.log.entries.retain(|(at, _)| at.index < from))?;
        }
        Write::Purge(through) => process.write(|image| {
            image.log.entries.retain(|(at, _)| at.index > through.index);
            image.log.purged = Some(through);
        })?,
        Write::Append(entries) => {
            for entry in entries {
                let location = entry.payload.map(|payload| keep(&process.world, payload));
                process.write(|image| image.log.entries.push((entry.position, location)))?;
                locations.push(location);
                step().await;
            }
        }
    }
    process.write(|_| locations)
}

fn keep(world: &World, payload: Bytes) -> Location {
    let mut bodies = world.bodies.lock();
    let location = Location {
        segment: bodies.len() as u64,
        offset: 0,
        length: payload.len() as u32,
    };
    bodies.push(payload);
    location
}

impl Disk for SimDisk {
    fn submit(&self, write: Write, on_durable: OnDurable) {
        _ = self.queue.send((write, on_durable));
    }

    fn read(&self, locations: Vec<Location>) -> BoxFuture<'static, io::Result<Vec<Bytes>>> {
        let bodies = self.world.bodies.lock();
        let read = locations
            .iter()
            .map(|at| bodies[at.segment as usize].clone())
            .collect();
        sleep_ms(draw(1..5)).map(|()| Ok(read)).boxed()
    }

    fn close(&self) -> BoxFuture<'static, ()> {
        async {}.boxed()
    }
}
