//! Where slow transactions, and a sample of the rest, spent their time.
//!
//! A trace names the transaction, its first payment and its block. It names no account, and a
//! gateway never knows an amount.

use std::time::{Duration, SystemTime};

use anyhow::{Context as _, Result};
use opentelemetry::{
    Context, KeyValue,
    trace::{Span, SpanKind, TraceContextExt, Tracer, TracerProvider},
};
use opentelemetry_sdk::{
    Resource,
    trace::{SdkTracer, SdkTracerProvider},
};
use parking_lot::Mutex;
use tally_gateway_machine::{Receipts, Waits};
use tally_node::Peer;
use tally_protocol::Intent;

/// Three times a calm payment's wait at its gateway.
const SLOW: Duration = Duration::from_secs(1);
/// In a surge every payment is slow, and tracing them all would add to it.
const SLOW_EACH_SECOND: u32 = 50;
const ENDPOINTS: [&str; 2] = [
    "OTEL_EXPORTER_OTLP_ENDPOINT",
    "OTEL_EXPORTER_OTLP_TRACES_ENDPOINT",
];
const STAGES: [&str; 3] = ["pool", "batch", "commit"];

pub(crate) struct Traces {
    sampler: Mutex<Sampler>,
    tracer: Option<SdkTracer>,
}

/// How many of each kind have come in one second.
#[derive(Default)]
struct Sampler {
    second: u64,
    slow: u32,
    usual: u32,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Chosen {
    Traced,
    TracedAndLogged,
}

impl Sampler {
    fn choose(&mut self, second: u64, wait: Duration) -> Option<Chosen> {
        if second != self.second {
            *self = Self {
                second,
                ..Self::default()
            };
        }
        if wait < SLOW {
            self.usual += 1;
            return (self.usual == 1).then_some(Chosen::Traced);
        }
        self.slow += 1;
        match self.slow {
            1 => Some(Chosen::TracedAndLogged),
            2..=SLOW_EACH_SECOND => Some(Chosen::Traced),
            _ => None,
        }
    }
}

impl Traces {
    /// It sends nothing anywhere unless the environment names a collector. The exporter has its own
    /// thread, and drops the spans that its queue has no room for.
    pub fn new(gateway: Peer) -> Result<Self> {
        let read = |name| Some((name, std::env::var(name).ok().filter(|it| !it.is_empty())?));
        let endpoints = Vec::from_iter(ENDPOINTS.into_iter().filter_map(read));
        for (name, url) in &endpoints {
            // The library would take a mistyped address for its default one.
            let is_url = url
                .parse::<tonic::transport::Uri>()
                .is_ok_and(|it| it.scheme().is_some());
            anyhow::ensure!(
                is_url,
                "{name} must be a URL such as http://collector:4318, not {url:?}"
            );
        }
        Ok(Self {
            sampler: Mutex::default(),
            tracer: (!endpoints.is_empty())
                .then(|| Self::tracer(gateway))
                .transpose()?,
        })
    }

    fn tracer(gateway: Peer) -> Result<SdkTracer> {
        let exporter = opentelemetry_otlp::SpanExporter::builder()
            .with_http()
            .build();
        let resource = Resource::builder()
            .with_service_name("tally-gateway")
            .with_attribute(KeyValue::new("service.instance.id", gateway.to_string()));
        let provider = SdkTracerProvider::builder()
            .with_resource(resource.build())
            .with_batch_exporter(exporter.context("cannot send traces to OpenTelemetry")?);
        Ok(provider.build().tracer("tally"))
    }

    pub fn record<C>(&self, receipts: &Receipts<C>) {
        let (second, mut sampler) = (tally_timing::unix_time().as_secs(), self.sampler.lock());
        let all = receipts.waits.iter();
        let chosen =
            Vec::from_iter(all.filter_map(|it| Some((it, sampler.choose(second, it.in_all)?))));
        drop(sampler);
        for (waits, chosen) in chosen {
            let (intent, block) = (receipts.intent_of(waits), receipts.height);
            if chosen == Chosen::TracedAndLogged {
                let [pool_ms, batch_ms, commit_ms] =
                    [0, 1, 2].map(|at| waits.stages.map(|it| it[at].as_millis() as u64));
                let (transaction, ms) = (intent.id(), waits.in_all.as_millis() as u64);
                tracing::info!(%transaction, block, ms, pool_ms, batch_ms, commit_ms, "a slow transaction");
            }
            if let Some(tracer) = &self.tracer {
                trace(tracer, intent, block, waits);
            }
        }
    }
}

fn trace(tracer: &SdkTracer, intent: &Intent, block: u64, waits: &Waits) {
    let (ended, payment) = (SystemTime::now(), intent.outputs().next());
    let mut at = ended - waits.in_all;
    let mut attributes = vec![
        KeyValue::new("tally.transaction", intent.id().to_string()),
        KeyValue::new("tally.block", block.cast_signed()),
        KeyValue::new("tally.slow", waits.in_all >= SLOW),
    ];
    let name = if payment.is_some() {
        "payment"
    } else {
        "transaction"
    };
    attributes.extend(payment.map(|it| KeyValue::new("tally.payment", it.commitment.to_string())));
    let whole = tracer
        .span_builder(name)
        .with_kind(SpanKind::Server)
        .with_attributes(attributes);
    let whole = Context::new().with_span(whole.with_start_time(at).start(tracer));
    for (name, took) in STAGES.into_iter().zip(waits.stages.into_iter().flatten()) {
        let stage = tracer.span_builder(name).with_start_time(at);
        at += took;
        stage
            .start_with_context(tracer, &whole)
            .end_with_timestamp(at);
    }
    whole.span().end_with_timestamp(ended);
}

#[test]
fn a_second_traces_one_usual_transaction_and_a_bounded_number_of_slow_ones() {
    let mut sampler = Sampler::default();
    for second in [7, 8] {
        let mut chosen =
            |wait| Vec::from_iter((0..1000).filter_map(|_| sampler.choose(second, wait)));
        assert_eq!(chosen(SLOW / 3), [Chosen::Traced]);
        let slow = chosen(5 * SLOW);
        assert_eq!(slow[..2], [Chosen::TracedAndLogged, Chosen::Traced]);
        assert_eq!(slow.len(), 50);
    }
}
