//! The shop's own program. It shows "paid" on an arrival, and books the sale on a webhook.

use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Context, Result};
use axum::{Json, Router, routing::post};
use serde_json::Value;
use tokio::{
    net::TcpListener,
    sync::SetOnce,
    time::{Instant, timeout},
};

use crate::servers::Servers;

const LONGEST_WAIT: Duration = Duration::from_secs(120);

#[derive(Default)]
struct Sale {
    /// When it was due, when its link was tapped, and when the phone had its receipt.
    steps: OnceLock<[Instant; 3]>,
    arrived: OnceLock<Instant>,
    booked: SetOnce<(Instant, Value)>,
}

pub struct Books {
    sales: Vec<Sale>,
    repeats: AtomicUsize,
}

impl Books {
    /// Also gives the URL of its webhook.
    pub async fn open(sales: usize) -> Result<(Arc<Self>, String)> {
        let books = Arc::new(Self {
            sales: (0..sales).map(|_| Sale::default()).collect(),
            repeats: 0.into(),
        });
        let receiver = books.clone();
        let book = async move |Json(event): Json<Value>| {
            for (sale, payment) in receiver.sales_in(&event) {
                let is_repeat = sale.booked.set((Instant::now(), payment.clone())).is_err();
                receiver.repeats.fetch_add(is_repeat.into(), Relaxed);
            }
        };
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let url = format!("http://{}/", listener.local_addr()?);
        tokio::spawn(axum::serve(listener, Router::new().route("/", post(book))).into_future());
        Ok((books, url))
    }

    fn sales_in<'a>(&'a self, page: &'a Value) -> impl Iterator<Item = (&'a Sale, &'a Value)> {
        let payments = page["payments"].as_array().into_iter().flatten();
        payments.filter_map(|it| {
            Some((
                self.sales
                    .get(it["request"].as_str()?.parse::<usize>().ok()?)?,
                it,
            ))
        })
    }

    pub async fn follow_arrivals(self: Arc<Self>, servers: Arc<Servers>) -> Result<()> {
        let mut after = String::new();
        loop {
            let page = servers
                .call(0, &format!("v1/arrivals?wait_ms=500{after}"), None)
                .await?;
            self.sales_in(&page)
                .for_each(|(sale, _)| _ = sale.arrived.set(Instant::now()));
            after = page["cursor"]
                .as_str()
                .map_or(after, |it| format!("&cursor={it}"));
        }
    }

    pub async fn wait_until_booked(&self, sale: usize, steps: [Instant; 3]) -> Result<&Value> {
        _ = self.sales[sale].steps.set(steps);
        let booked = timeout(LONGEST_WAIT, self.sales[sale].booked.wait()).await;
        Ok(&booked
            .with_context(|| format!("sale {sale} had no webhook"))?
            .1)
    }

    pub fn report(&self, start: Instant, third: Duration) {
        println!("Waits in ms, as p50 / p99 / longest");
        println!(
            "{:16}{:>22}{:>22}{:>22}",
            "", "both servers", "one has failed", "it is back"
        );
        for (step, name) in [
            "making the link",
            "tap to receipt",
            "tap to arrival",
            "tap to webhook",
        ]
        .iter()
        .enumerate()
        {
            let mut waits = [const { Vec::new() }; 3];
            for sale in &self.sales {
                let Some(&[due, tapped, paid]) = sale.steps.get() else {
                    continue;
                };
                let ends = [
                    Some(tapped),
                    Some(paid),
                    sale.arrived.get().copied(),
                    sale.booked.get().map(|it| it.0),
                ];
                let from = if step == 0 { due } else { tapped };
                let part = ((due - start).div_duration_f64(third) as usize).min(2);
                waits[part]
                    .push(ends[step].map_or(f64::INFINITY, |at| (at - from).as_secs_f64() * 1e3));
            }
            let cells = waits.map(|mut waits| {
                waits.sort_by(f64::total_cmp);
                let [p50, p99, longest] =
                    [50, 99, 100].map(|it| waits[(waits.len() - 1) * it / 100]);
                format!("{:>22}", format!("{p50:.0} / {p99:.0} / {longest:.0}"))
            });
            println!("{name:16}{}", cells.concat());
        }
        println!(
            "{} sales were booked, and {} were posted twice.",
            self.sales.len(),
            self.repeats.load(Relaxed)
        );
    }
}
