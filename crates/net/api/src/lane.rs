//! How a stream of offers names its lane.

use tonic::Request;

use crate::{Cause, Refusal};

const KEY: &str = "tally-lane";

pub fn to_lane<T>(lane: u8, offers: T) -> Request<T> {
    let mut request = Request::new(offers);
    request.metadata_mut().insert(KEY, u16::from(lane).into());
    request
}

/// A stream that names none goes to the head, which is lane 0.
pub fn lane_of<T>(request: &Request<T>) -> Result<u8, Refusal> {
    let Some(named) = request.metadata().get(KEY) else {
        return Ok(0);
    };
    let lane = named.to_str().ok().and_then(|it| it.parse().ok());
    lane.ok_or_else(|| Refusal::new(Cause::Malformed, "a lane is a number up to 255"))
}
