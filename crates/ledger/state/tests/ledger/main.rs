mod checkpoints;
mod controls;
mod model;
mod properties;
mod register;
mod rules;
mod steps;
mod support;
