mod checkpoints;
mod controls;
mod model;
mod properties;
mod rules;
mod support;
