mod checkpoints;
mod controls;
mod model;
mod properties;
mod register;
mod reservations;
mod rules;
mod support;
