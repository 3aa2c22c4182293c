mod checkpoints;
mod model;
mod properties;
mod rules;
mod support;
