mod consensus;
mod notary;
mod operator;
mod reports;
mod search;
mod store;
mod world;
