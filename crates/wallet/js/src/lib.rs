//! The wallet behind the npm package. JavaScript makes each call as JSON, and [`calls::Host`] answers
//! it alike in a browser's worker and in Node.

#[cfg(target_family = "wasm")]
mod browser;
mod calls;
#[cfg(not(target_family = "wasm"))]
mod node;
mod opening;
mod values;
