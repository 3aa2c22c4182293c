//! The proving pool's dispatcher.

pub mod machine;
